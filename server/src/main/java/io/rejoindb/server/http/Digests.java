package io.rejoindb.server.http;

import io.rejoindb.admin.protocol.DigestReport;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.records.RecordService;
import io.rejoindb.server.volume.ThreadedWitnessStorage;
import io.rejoindb.store.rocks.DigestStatus;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The replica's side of {@code rejoindb verify}. */
final class Digests {
  private static final long COMMIT_TIMEOUT_SECONDS = 5;
  private static final String UNVERIFIED_FILES =
      "its files are corrupt or could not be verified; see its log";

  private Digests() {}

  /**
   * Reports the digest at the marker at {@code index}; if that is null, appends a new marker. A
   * witness, which has no {@code records}, only verifies its files.
   */
  static DigestReport requestDigest(
      @Nullable RecordService records, MetricSources parts, @Nullable LogIndex index) {
    if (records == null) {
      if (index == null) {
        throw new IllegalArgumentException("a witness has no records");
      }
      return parts.findWitnessStorage().map(ThreadedWitnessStorage::verifyFiles).orElse(false)
          ? DigestReport.ofVerified(index, "its files are intact", 0)
          : DigestReport.ofUnavailable(index, UNVERIFIED_FILES);
    }
    if (index == null) {
      return records
          .proposeDigestMarker()
          .completeOnTimeout(Optional.empty(), COMMIT_TIMEOUT_SECONDS, TimeUnit.SECONDS)
          .join()
          .map(DigestReport::ofPending)
          .orElse(DigestReport.ofUnavailable(LogIndex.ZERO, "the leader changed; run again"));
    }
    return switch (records.findDigest(index)) {
      case DigestStatus.Pending _ -> DigestReport.ofPending(index);
      case DigestStatus.Computed(String digest, long rowCount) ->
          confirmFromFiles(parts, DigestReport.ofVerified(index, digest, rowCount));
      case DigestStatus.Inconsistent(String description) ->
          DigestReport.ofUnavailable(index, description);
      case DigestStatus.Unavailable _ ->
          DigestReport.ofUnavailable(
              index, "it has no state at this index: it restarted, was rebuilt or is refused");
    };
  }

  /** A digest may come from caches, and covers neither the log nor the store's metadata. */
  private static DigestReport confirmFromFiles(MetricSources parts, DigestReport computed) {
    CompletableFuture<Boolean> isIntact =
        parts
            .findVolumeVerifier()
            .map(verifier -> verifier.verifyFiles(computed.index()))
            .orElseGet(() -> CompletableFuture.completedFuture(false));
    if (!isIntact.isDone()) {
      return DigestReport.ofPending(computed.index());
    }
    return isIntact.join()
        ? computed
        : DigestReport.ofUnavailable(computed.index(), UNVERIFIED_FILES);
  }
}
