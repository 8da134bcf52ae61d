package io.rejoindb.simulation.invariant;

import io.rejoindb.consensus.message.Envelope;
import io.rejoindb.consensus.message.Message;
import io.rejoindb.consensus.model.HistoryId;
import io.rejoindb.consensus.model.LogEntry;
import io.rejoindb.consensus.model.MembershipEntry;
import io.rejoindb.consensus.model.Peer;
import io.rejoindb.consensus.model.Term;
import io.rejoindb.simulation.host.CoreHost;
import io.rejoindb.simulation.host.Observer;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Which cores each recovery prepared. Coordinators that do not hear each other can share a term.
 */
final class RecoveryPromises implements Observer {
  private record Promise(Peer participant, Peer coordinator, Term term) {}

  private final Set<Promise> promises = new HashSet<>();
  private final Map<MembershipEntry, Peer> authors = new HashMap<>();

  /** Returns whether {@code core} sent a promise to the recovery that wrote {@code entry}. */
  boolean hasPromised(CoreHost core, MembershipEntry entry) {
    Peer author = authors.get(entry);
    return author != null
        && promises.contains(
            new Promise(core.getIdentity().self(), author, entry.position().term()));
  }

  @Override
  public void onMessageSent(CoreHost core, Peer recipient, Envelope envelope) {
    if (envelope.message() instanceof Message.Promise) {
      promises.add(new Promise(core.getIdentity().self(), recipient, envelope.term()));
    }
  }

  @Override
  public void onEntriesAppended(CoreHost core, HistoryId history, List<LogEntry> entries) {
    for (LogEntry entry : entries) {
      if (entry instanceof MembershipEntry membershipEntry) {
        authors.putIfAbsent(membershipEntry, core.getIdentity().self());
      }
    }
  }
}
