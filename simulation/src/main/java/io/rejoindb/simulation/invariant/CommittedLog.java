package io.rejoindb.simulation.invariant;

import io.rejoindb.consensus.model.History;
import io.rejoindb.consensus.model.HistoryId;
import io.rejoindb.consensus.model.LogEntry;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.consensus.model.LogPosition;
import io.rejoindb.consensus.model.Membership;
import io.rejoindb.consensus.model.MembershipEntry;
import io.rejoindb.consensus.port.ServingSession;
import io.rejoindb.simulation.host.CoreHost;
import io.rejoindb.simulation.host.Member;
import io.rejoindb.simulation.host.Observer;
import io.rejoindb.simulation.kernel.Violation;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Merges the commits of all replicas, and reports each entry of each history once, in order. Only
 * what a forced history inherits may be left out.
 */
public final class CommittedLog implements Observer {
  /** What wrote a membership. */
  public enum Origin {
    /** A leader, under rules 2 and 3. */
    LEADER,
    /** An ordinary recovery: the membership is the first entry of its term. */
    RECOVERY,
    /** {@code init}, or a recovery before a forced history has served. */
    OPERATOR
  }

  /** A committed membership with its predecessor. */
  public record Change(@Nullable Membership previous, MembershipEntry entry, Origin origin) {}

  /** Receives the committed entries of the newest history that has committed any. */
  public interface Listener {
    default void onMembershipCommitted(Change change) {}

    /** {@code membership} is the one in effect at {@code position}. */
    default void onEntryCommitted(HistoryId history, LogPosition position, Membership membership) {}
  }

  private final List<Listener> listeners = new ArrayList<>();
  private final Map<HistoryId, LogPosition> lastPositions = new HashMap<>();
  private final Map<HistoryId, LogIndex> firstServedIndexes = new HashMap<>();
  private final Set<HistoryId> historiesWithClientWrites = new HashSet<>();
  private final Map<HistoryId, Set<Member>> committingMembers = new HashMap<>();
  private @Nullable HistoryId newestHistory;
  private @Nullable Membership membership;

  public void addListener(Listener listener) {
    listeners.add(listener);
  }

  /** Returns the last committed membership of the newest history. */
  public @Nullable Membership getMembership() {
    return membership;
  }

  public boolean hasServed(HistoryId history) {
    return firstServedIndexes.containsKey(history);
  }

  public boolean hasCommitted(HistoryId history) {
    return lastPositions.containsKey(history);
  }

  /** Returns whether a process of {@code member} has committed an entry in {@code history}. */
  public boolean hasCommitted(HistoryId history, Member member) {
    return committingMembers.getOrDefault(history, Set.of()).contains(member);
  }

  public boolean hasClientWrite(HistoryId history) {
    return historiesWithClientWrites.contains(history);
  }

  @Override
  public void onClientWriteCommitted(HistoryId history) {
    historiesWithClientWrites.add(history);
  }

  @Override
  public void onServingStarted(CoreHost core, ServingSession session) {
    firstServedIndexes.putIfAbsent(session.history().id(), session.startIndex());
  }

  @Override
  public void onEntriesCommitted(CoreHost core, HistoryId history, List<LogEntry> entries) {
    committingMembers
        .computeIfAbsent(history, _ -> new HashSet<>())
        .add(core.getProcess().getMember());
    if (!lastPositions.containsKey(history)) {
      newestHistory = history;
      membership = null;
    }
    if (!history.equals(newestHistory)) {
      return;
    }
    for (LogEntry entry : entries) {
      LogPosition last = lastPositions.getOrDefault(history, LogPosition.ZERO);
      if (entry.index().isAfter(last.index())) {
        if (!entry.index().equals(last.index().next())) {
          if (isPastForce(core, history, entry)) {
            throw Violation.createFor(
                this, core + " commits " + entry.position() + " after " + last);
          }
          membership = null; // The entries in between were applied under an earlier history.
        }
        lastPositions.put(history, entry.position());
        reportEntry(core, history, entry, entry.position().term().isAfter(last.term()));
      }
    }
  }

  /** Returns whether {@code entry} can be neither inherited by a forced history nor its first. */
  private boolean isPastForce(CoreHost core, HistoryId history, LogEntry entry) {
    History coreHistory = core.getStorage().getHistory();
    LogIndex servedIndex = firstServedIndexes.get(history);
    return (coreHistory != null && coreHistory.epoch() == 0)
        || (servedIndex != null && entry.index().isAfter(servedIndex));
  }

  private void reportEntry(CoreHost core, HistoryId history, LogEntry entry, boolean startsTerm) {
    if (entry instanceof MembershipEntry membershipEntry) {
      boolean isOrdinary = membership != null && isPastForce(core, history, entry);
      Origin origin = !startsTerm ? Origin.LEADER : isOrdinary ? Origin.RECOVERY : Origin.OPERATOR;
      Change change = new Change(membership, membershipEntry, origin);
      membership = membershipEntry.membership();
      core.recordDecision(() -> "commits " + entry.position() + " " + membershipEntry.membership());
      listeners.forEach(listener -> listener.onMembershipCommitted(change));
    }
    Membership current = membership;
    if (current != null) {
      listeners.forEach(listener -> listener.onEntryCommitted(history, entry.position(), current));
    }
  }
}
