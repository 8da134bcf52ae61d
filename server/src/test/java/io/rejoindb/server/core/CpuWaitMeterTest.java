package io.rejoindb.server.core;

import static io.rejoindb.server.core.CpuWaitMeter.SAMPLE_INTERVAL_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CpuWaitMeterTest {
  @Test
  void ratioFollowsTheRecentSamples(@TempDir Path directory) throws IOException {
    Path file = directory.resolve("schedstat");
    CpuWaitMeter meter = new CpuWaitMeter(file, 0);
    assertThat(meter.measureRatio(0)).isZero();

    Files.writeString(file, "1000 8000 5\n");
    assertThat(meter.measureRatio(1)).isZero();
    assertThat(meter.measureRatio(SAMPLE_INTERVAL_NANOS)).isEqualTo(8);

    double ratio = 0;
    for (int sample = 2; sample <= 10; sample++) {
      Files.writeString(file, 1000 * sample + " 8000 5\n");
      ratio = meter.measureRatio(sample * SAMPLE_INTERVAL_NANOS);
    }
    assertThat(ratio).isBetween(0.01, 0.1);
  }
}
