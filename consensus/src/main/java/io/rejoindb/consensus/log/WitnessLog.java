package io.rejoindb.consensus.log;

import io.rejoindb.consensus.message.Message;
import io.rejoindb.consensus.model.DurableState;
import io.rejoindb.consensus.model.Lineage;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.consensus.model.LogPosition;
import io.rejoindb.consensus.model.LogPrefix;
import io.rejoindb.consensus.model.MembershipEntry;
import io.rejoindb.consensus.model.WitnessRecord;
import io.rejoindb.consensus.state.ReplicaState;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The one position and the memberships that a witness keeps in place of a log. */
public final class WitnessLog implements LogView {
  private final ReplicaState state;

  public WitnessLog(ReplicaState state) {
    this.state = state;
  }

  @Override
  public LogPosition getLastPosition() {
    return getPosition(state.getCurrent());
  }

  public LogPosition getDurablePosition() {
    return getPosition(state.getDurable());
  }

  @Override
  public LogIndex getCommitIndex() {
    WitnessRecord current = state.getCurrent().witnessRecord();
    return current == null ? LogIndex.ZERO : current.commitIndex();
  }

  /** A majority of the data seats has held the position, so it is as good as committed. */
  @Override
  public LogPrefix getCommittedPrefix() {
    WitnessRecord current = state.getCurrent().witnessRecord();
    Lineage lineage = current == null ? null : current.lineage();
    LogPosition position = getLastPosition();
    return new LogPrefix(position, lineage == null ? Lineage.createUnknown(position) : lineage);
  }

  @Override
  public List<MembershipEntry> getMemberships() {
    WitnessRecord current = state.getCurrent().witnessRecord();
    if (current == null) {
      return List.of();
    }
    MembershipEntry committed = current.committedMembership();
    return committed == null || committed.position().equals(current.membership().position())
        ? List.of(current.membership())
        : List.of(committed, current.membership());
  }

  @Override
  public @Nullable MembershipEntry findDurableMembership() {
    WitnessRecord durable = state.getDurable().witnessRecord();
    return durable == null ? null : durable.membership();
  }

  /** Stores the update's position unless the witness holds a later one. */
  public void accept(Message.WitnessUpdate update) {
    LogPosition position = update.position();
    MembershipEntry membership =
        update.membership() != null ? update.membership() : findLatestMembership();
    if (position == null || membership == null || getLastPosition().isAfter(position)) {
      return;
    }
    if (position.equals(getLastPosition()) && getCommitIndex().isAtLeast(update.commitIndex())) {
      return;
    }
    MembershipEntry committed = findCommittedMembership();
    MembershipEntry offered = update.committedMembership();
    if (offered != null && (committed == null || offered.index().isAfter(committed.index()))) {
      committed = offered;
    }
    LogIndex commitIndex = getCommitIndex().max(update.commitIndex().min(position.index()));
    state.saveWitnessRecord(
        new WitnessRecord(position, membership, commitIndex, committed, update.lineage()));
  }

  private static LogPosition getPosition(DurableState source) {
    WitnessRecord witnessRecord = source.witnessRecord();
    return witnessRecord == null ? LogPosition.ZERO : witnessRecord.position();
  }
}
