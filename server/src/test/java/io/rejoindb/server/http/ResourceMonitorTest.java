package io.rejoindb.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.admin.protocol.ResourceUsage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class ResourceMonitorTest {
  @Test
  @Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void hangingMeasurementBlocksNoCallerAndIsNotRepeated() throws InterruptedException {
    CompletableFuture<ResourceUsage> usage = new CompletableFuture<>();
    AtomicInteger measurementCount = new AtomicInteger();
    ResourceMonitor monitor =
        new ResourceMonitor(() -> {
          measurementCount.incrementAndGet();
          return usage.join();
        });

    for (int index = 0; index < 1_000; index++) {
      assertThat(monitor.findUsage()).isEmpty();
    }
    assertThat(measurementCount).hasValueLessThanOrEqualTo(1);

    usage.complete(new ResourceUsage(null, null, null, null));
    while (monitor.findUsage().isEmpty()) {
      Thread.sleep(1);
    }
  }

  @Test
  void countsHardLinksOnceAndOnlyTheStoreAsData(@TempDir Path volume) throws IOException {
    Path table = createFile(volume.resolve("data-1/store/1.sst"), 100);
    Files.createLink(volume.resolve("checkpoint.sst"), table);
    createFile(volume.resolve("data-1/log/segment"), 20);
    createFile(volume.resolve("set-aside-1/store/1.sst"), 3);

    ResourceUsage.Disk disk = ResourceReader.readDisk(volume);

    assertThat(disk.dataBytes()).isEqualTo(100);
    assertThat(disk.volumeBytes()).isEqualTo(123);
    assertThat(disk.freeBytes()).isBetween(1L, disk.totalBytes());
  }

  private static Path createFile(Path file, int sizeBytes) throws IOException {
    Files.createDirectories(file.getParent());
    return Files.write(file, new byte[sizeBytes]);
  }
}
