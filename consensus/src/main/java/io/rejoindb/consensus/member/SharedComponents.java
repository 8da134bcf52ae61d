package io.rejoindb.consensus.member;

import io.rejoindb.consensus.model.DurableState;
import io.rejoindb.consensus.model.ReplicaIdentity;
import io.rejoindb.consensus.model.Timing;
import io.rejoindb.consensus.port.Ports;
import io.rejoindb.consensus.state.DeclarationTable;
import io.rejoindb.consensus.state.EventEmitter;
import io.rejoindb.consensus.state.LeaderContact;
import io.rejoindb.consensus.state.Messenger;
import io.rejoindb.consensus.state.PeerTable;
import io.rejoindb.consensus.state.ReplicaState;
import io.rejoindb.consensus.state.SilenceTimeout;
import io.rejoindb.consensus.state.Timers;
import io.rejoindb.consensus.state.WriteLoadMeter;

/** What this package assembles a core from. Each part gets only the components that it uses. */
record SharedComponents(
    ReplicaState state,
    Timers timers,
    PeerTable peers,
    WriteLoadMeter writeLoad,
    SilenceTimeout silenceTimeout,
    LeaderContact leaderContact,
    Messenger messenger,
    EventEmitter events,
    DeclarationTable declarations,
    Ports ports) {
  static SharedComponents create(
      ReplicaIdentity identity,
      DurableState foundState,
      Timing timing,
      Ports ports,
      long hostTime) {
    Timers timers = new Timers(timing, ports.random(), hostTime);
    PeerTable peers = new PeerTable(timers, timing);
    WriteLoadMeter writeLoad = new WriteLoadMeter(timers);
    SilenceTimeout silenceTimeout = new SilenceTimeout(timers, timing, writeLoad);
    LeaderContact leaderContact = new LeaderContact(identity.self(), timers, silenceTimeout);
    ReplicaState state =
        new ReplicaState(
            identity, foundState, ports.storage(), ports.random(), timers, leaderContact);
    return new SharedComponents(
        state,
        timers,
        peers,
        writeLoad,
        silenceTimeout,
        leaderContact,
        new Messenger(state, peers, ports.network()),
        new EventEmitter(state, ports.listener()),
        new DeclarationTable(),
        ports);
  }
}
