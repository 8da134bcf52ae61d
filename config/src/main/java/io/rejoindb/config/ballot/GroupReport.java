package io.rejoindb.config.ballot;

import io.rejoindb.config.BallotState;
import io.rejoindb.config.SlotOwnership;
import io.rejoindb.config.SlotSet;
import io.rejoindb.consensus.model.HistoryId;

/**
 * A group's state in an entry that it has committed after a {@link BallotRequest} arrived.
 *
 * @param lastVersion the highest record version that the group has issued
 * @param disputedSlots those that a build before format 6 has logged as having a second copy
 */
public record GroupReport(
    HistoryId history, SlotOwnership ownership, long lastVersion, SlotSet disputedSlots) {
  public boolean isConfirmed() {
    return !ownership.needsConfirmation();
  }

  public BallotState getBallotState() {
    return ownership.ballotState();
  }
}
