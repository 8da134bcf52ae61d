package io.rejoindb.simulation.invariant;

import io.rejoindb.consensus.message.Envelope;
import io.rejoindb.consensus.message.Message;
import io.rejoindb.consensus.model.DurableState;
import io.rejoindb.consensus.model.History;
import io.rejoindb.consensus.model.HistoryId;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.consensus.model.Peer;
import io.rejoindb.consensus.status.ReplicaEvent;
import io.rejoindb.simulation.host.CoreHost;
import io.rejoindb.simulation.host.PassObserver;
import io.rejoindb.simulation.kernel.Violation;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * A member sets its data aside only on the report of a process that has itself accepted {@code
 * force-recover}, or of a history that a majority of the data members has stored.
 */
public final class AbandonedHistoriesReplaceNothing implements PassObserver {
  private final int dataSeatCount;
  private final Set<Peer> forcingProcesses = new HashSet<>();
  private final Map<HistoryId, Set<MemberName>> holders = new HashMap<>();

  /**
   * For each core that got one, the sender of the last report of a forced history, if abandoned.
   */
  private final Map<Peer, Peer> abandonedReporters = new HashMap<>();

  AbandonedHistoriesReplaceNothing(int dataSeatCount) {
    this.dataSeatCount = dataSeatCount;
  }

  @Override
  public void onReplicaEvent(CoreHost core, ReplicaEvent event) {
    if (event.kind() == ReplicaEvent.Kind.FORCED_RECOVERY) {
      forcingProcesses.add(core.getIdentity().self());
    }
  }

  @Override
  public void onStateDurable(CoreHost core, DurableState state) {
    History history = state.history();
    if (history != null && !core.getProcess().getMember().isWitness()) {
      holders
          .computeIfAbsent(history.id(), _ -> new HashSet<>())
          .add(core.getIdentity().self().name());
    }
  }

  @Override
  public void onMessageReceived(CoreHost core, Peer sender, Envelope envelope) {
    if (forcingProcesses.isEmpty()
        || !(envelope.message() instanceof Message.Announcement announcement)) {
      return;
    }
    History history = announcement.report().history();
    Peer recipient = core.getIdentity().self();
    History own = core.getStorage().getHistory();
    if (history == null
        || (own != null && own.isRebuildBase())
        || forcingProcesses.contains(sender)
        || holders.getOrDefault(history.id(), Set.of()).size() > dataSeatCount / 2) {
      abandonedReporters.remove(recipient);
    } else {
      abandonedReporters.put(recipient, sender);
    }
  }

  @Override
  public void onHistoryReplaced(CoreHost core) {
    Peer reporter = abandonedReporters.get(core.getIdentity().self());
    if (reporter != null) {
      throw Violation.createFor(
          this, core + " sets its data aside for the abandoned history of " + reporter);
    }
  }
}
