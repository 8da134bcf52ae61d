package io.rejoindb.consensus.port;

import io.rejoindb.consensus.model.HistoryId;
import io.rejoindb.consensus.model.LogPosition;

/** The outcome of {@link ReplicaStorage#fetchImage}. */
public sealed interface FetchResult permits StagedImage, FetchResult.Failed, FetchResult.NoSpace {

  /** The transfer failed, or made no progress for some seconds. */
  record Failed() implements FetchResult {}

  /**
   * The volume has no room for the image. Nothing of it is staged.
   *
   * @param appliedPosition the last entry that the image has applied, which is committed
   * @param reclaimableBytes the space that {@link ReplicaStorage#discardStore} would free
   */
  record NoSpace(
      HistoryId historyId,
      LogPosition appliedPosition,
      long requiredBytes,
      long availableBytes,
      long reclaimableBytes)
      implements FetchResult {

    public boolean fitsOnlyWithoutStore() {
      return requiredBytes > availableBytes && requiredBytes - availableBytes <= reclaimableBytes;
    }

    public String describeShortage() {
      return "a snapshot needs "
          + requiredBytes
          + " bytes, but "
          + availableBytes
          + " are free and deleting the old store would free "
          + reclaimableBytes;
    }
  }
}
