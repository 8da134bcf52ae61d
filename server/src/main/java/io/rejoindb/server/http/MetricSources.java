package io.rejoindb.server.http;

import io.rejoindb.admin.protocol.RecentTraffic;
import io.rejoindb.admin.protocol.SlotUsageReport;
import io.rejoindb.connection.metrics.ConnectionMetrics;
import io.rejoindb.server.volume.StorageMetrics;
import io.rejoindb.server.volume.ThreadedWitnessStorage;
import io.rejoindb.server.volume.TransferProgress;
import io.rejoindb.server.volume.VolumeVerifier;
import io.rejoindb.storage.CorruptLog;
import io.rejoindb.topology.GossipTraffic;
import java.util.Optional;

/** The counters of a process's parts. A part that does not exist at present gives nothing. */
public interface MetricSources {
  Optional<StorageMetrics> findStorageMetrics();

  default Optional<ConnectionMetrics> findConnectionMetrics() {
    return Optional.empty();
  }

  default Optional<RecentTraffic> findRecentTraffic() {
    return Optional.empty();
  }

  default Optional<Integer> findClientConnectionCount() {
    return Optional.empty();
  }

  default Optional<GossipTraffic> findGossipTraffic() {
    return Optional.empty();
  }

  default Optional<TransferProgress> findTransferProgress() {
    return Optional.empty();
  }

  default Optional<VolumeVerifier> findVolumeVerifier() {
    return Optional.empty();
  }

  default Optional<CorruptLog> findCorruptLog() {
    return Optional.empty();
  }

  default Optional<ThreadedWitnessStorage> findWitnessStorage() {
    return Optional.empty();
  }

  default Optional<SlotUsageReport> measureSlotUsage(boolean includesSizes) {
    return Optional.empty();
  }
}
