package io.rejoindb.server.http;

import io.prometheus.metrics.model.snapshots.Labels;
import io.rejoindb.admin.protocol.ResourceUsage;
import io.rejoindb.http.MetricSet;
import java.util.Optional;

/** Exports a {@link ResourceUsage} as gauges. */
record ResourceMetrics(MetricSet samples, Labels labels) {
  void addUsage(ResourceUsage usage) {
    Optional.ofNullable(usage.disk()).ifPresent(this::addDisk);
    Optional.ofNullable(usage.memory()).ifPresent(this::addMemory);
    Optional.ofNullable(usage.keyspace()).ifPresent(this::addKeyspace);
  }

  private void addDisk(ResourceUsage.Disk disk) {
    addGauge("data_bytes", "Size of the record store's files.", disk.dataBytes());
    addGauge("volume_bytes", "Size of all files of the volume.", disk.volumeBytes());
    addGauge("disk_free_bytes", "Usable space of the volume's file system.", disk.freeBytes());
    addGauge("disk_size_bytes", "Size of the volume's file system.", disk.totalBytes());
  }

  private void addMemory(ResourceUsage.Memory memory) {
    addGauge("resident_memory_bytes", "Resident set size.", memory.residentBytes());
    addGauge("heap_bytes", "Java heap in use, garbage included.", memory.heapBytes());
    addGauge("heap_limit_bytes", "Maximum size of the Java heap.", memory.maxHeapBytes());
  }

  private void addKeyspace(ResourceUsage.Keyspace keyspace) {
    addGauge("keys", "Keys in the record store.", keyspace.keyCount());
    addGauge(
        "token_bytes", "Exactly-once tokens and results of this window.", keyspace.tokenBytes());
    addGauge(
        "token_limit_bytes", "Size at which new tokens are refused.", keyspace.maxTokenBytes());
  }

  private void addGauge(String name, String help, long value) {
    samples.addGauge(name, help, labels, value);
  }
}
