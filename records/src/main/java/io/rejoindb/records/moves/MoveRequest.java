package io.rejoindb.records.moves;

import io.rejoindb.config.SlotMove;
import io.rejoindb.consensus.model.GroupFormat;
import io.rejoindb.records.partition.PartitionRequest;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * A message from one group's leader to another's. It reports only what the sender has committed.
 */
public sealed interface MoveRequest {
  /**
   * Creates the target's {@code move} unless it exists, or with {@code isDryRun} only asks whether
   * it would.
   *
   * @param tokenWindowMillis the source's, which the target's must reach
   * @param minFormat the format that the target needs for the source's rows, or null if any target
   *     has it
   */
  record Import(
      SlotMove move,
      long sizeBytes,
      long tokenWindowMillis,
      boolean isDryRun,
      @Nullable GroupFormat minFormat)
      implements MoveRequest {
    /** Answers for a target that lacks {@link #minFormat}. A move that has started waits for it. */
    public MoveReply createFormatRefusal() {
      return isDryRun
          ? new MoveReply.Refused(
              "the target does not have the source's format %s; run finalize-upgrade"
                  .formatted(minFormat))
          : MoveReply.Status.UNAVAILABLE;
    }
  }

  /**
   * Takes an import from one position to the next. It is ignored at any other position.
   *
   * @param from null for an import without rows
   * @param freezeNumber that of the source's freeze if {@code batch} ends at or after it, or else 0
   */
  record Copy(UUID moveId, @Nullable CopyPosition from, RowBatch batch, int freezeNumber)
      implements MoveRequest {}

  /** Tells the target that the source has released the slots of {@code move}. */
  record Acquire(SlotMove move) implements MoveRequest {}

  /**
   * Makes the target delete an import.
   *
   * @param position null after an abort; otherwise a position from which the source cannot continue
   */
  record Discard(UUID moveId, @Nullable CopyPosition position) implements MoveRequest {}

  /** Asks the source of an import for its ownership. Peer protocol 3 requires {@code sender}. */
  record Survey(MoveReply.Report sender) implements MoveRequest {}

  /** Is no part of a move, but takes the same route. */
  record Partition(PartitionRequest request) implements MoveRequest {}

  /**
   * Asks a replica of the sender's own group for its free space. Its host answers.
   *
   * @param lastReports what the sender knows of the members, for a later leader; null before peer
   *     protocol 5, whose reply lacks the volume's size
   */
  record MeasureSpace(@Nullable List<MoveReply.FreeSpace> lastReports) implements MoveRequest {}
}
