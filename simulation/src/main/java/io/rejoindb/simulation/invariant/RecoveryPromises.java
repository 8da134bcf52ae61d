package io.rejoindb.simulation.invariant;

import io.rejoindb.consensus.message.Envelope;
import io.rejoindb.consensus.message.Message;
import io.rejoindb.consensus.model.HistoryId;
import io.rejoindb.consensus.model.LogEntry;
import io.rejoindb.consensus.model.MembershipEntry;
import io.rejoindb.consensus.model.Peer;
import io.rejoindb.consensus.model.Report;
import io.rejoindb.consensus.model.Term;
import io.rejoindb.simulation.host.CoreHost;
import io.rejoindb.simulation.host.PassObserver;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Which cores each recovery prepared. Coordinators that do not hear each other can share a term.
 */
final class RecoveryPromises implements PassObserver {
  private record Recovery(Peer coordinator, Term term) {}

  private final Map<Recovery, Map<Peer, Report>> reports = new HashMap<>();
  private final Map<MembershipEntry, Peer> authors = new HashMap<>();

  /** Returns whether {@code core} sent a promise to the recovery that wrote {@code entry}. */
  boolean hasPromised(CoreHost core, MembershipEntry entry) {
    Peer author = authors.get(entry);
    return author != null
        && getReports(author, entry.position().term()).containsKey(core.getIdentity().self());
  }

  /** Returns the report in each promise that was sent to {@code coordinator} in {@code term}. */
  Map<Peer, Report> getReports(Peer coordinator, Term term) {
    return reports.getOrDefault(new Recovery(coordinator, term), Map.of());
  }

  @Override
  public void onMessageSent(CoreHost core, Peer recipient, Envelope envelope) {
    if (envelope.message() instanceof Message.Promise promise) {
      reports
          .computeIfAbsent(new Recovery(recipient, envelope.term()), _ -> new HashMap<>())
          .put(core.getIdentity().self(), promise.report());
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
