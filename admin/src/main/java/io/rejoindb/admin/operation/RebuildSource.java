package io.rejoindb.admin.operation;

import io.rejoindb.consensus.model.Address;
import io.rejoindb.consensus.model.HistoryId;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.consensus.model.MemberName;
import java.util.function.Supplier;

/** The state from which {@code force-recover} rebuilds a group that has no log. */
public interface RebuildSource {
  RebuildSource EMPTY =
      new RebuildSource() {
        @Override
        public LogIndex getIndex() {
          return LogIndex.ZERO;
        }

        @Override
        public int getHighestEpoch() {
          return 0;
        }

        @Override
        public String describeResult() {
          return "without any of its earlier records";
        }

        @Override
        public void offerImage(MemberName name, Address address, Supplier<HistoryId> historyId) {}
      };

  /** Returns the index of the last entry in the state, which is zero if it has no image. */
  LogIndex getIndex();

  /** Returns an epoch that the lost group is known to have reached. */
  int getHighestEpoch();

  /** Completes the sentence "Group N serves a new history,". */
  String describeResult();

  /**
   * Makes sure that a member has a connection over which it can fetch the image. Does not wait.
   *
   * @param historyId returns the member's history once it fetches
   */
  void offerImage(MemberName name, Address address, Supplier<HistoryId> historyId);
}
