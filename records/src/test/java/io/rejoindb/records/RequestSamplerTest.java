package io.rejoindb.records;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.records.request.Request;
import io.rejoindb.records.request.RequestSampler;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class RequestSamplerTest {
  private static final long INTERVAL_NANOS = TimeUnit.MICROSECONDS.toNanos(100);

  private boolean isCpuSaturated;
  private final RequestSampler sampler = new RequestSampler(0, () -> isCpuSaturated);
  private long nowNanos;

  @Test
  void samplesDenselyAndThenSparsely() {
    assertThat(countSamples("GET a", 4)).isEqualTo(4_000);
    assertThat(countSamples("GET a", 20)).isEqualTo(1_000);
  }

  @Test
  void postponesTheDenseSampleOnASaturatedMachine() {
    isCpuSaturated = true;
    assertThat(countSamples("GET a", 4)).isEqualTo(200);
    isCpuSaturated = false;
    assertThat(countSamples("GET a", 4)).isEqualTo(4_000);
  }

  @Test
  void samplesNothingBeforeItsStart() {
    nowNanos = -TimeUnit.SECONDS.toNanos(1);

    assertThat(countSamples("GET a", 1)).isZero();
    assertThat(countSamples("GET a", 1)).isEqualTo(1_000);
  }

  @Test
  void boundsTheSampledBytes() {
    assertThat(countSamples("SET a " + "v".repeat(40_000), 1)).isEqualTo(100);
    assertThat(countSamples("SET a " + "v".repeat(100_000), 1)).isZero();
  }

  @Test
  void skipsCommandsWithoutAKey() {
    assertThat(countSamples("KEYS *", 1)).isZero();
  }

  @Test
  void samplesAWholeTransaction() {
    Request transaction = Request.exec(List.of(TestConnection.parseRequest("INCR a")), null);

    assertThat(sampler.sampleRequest(transaction, 0))
        .map(arguments -> new String(arguments[0], UTF_8))
        .containsExactly("MULTI", "INCR", "EXEC");
  }

  private int countSamples(String command, int durationSeconds) {
    Request request = TestConnection.parseRequest(command);
    int sampleCount = 0;
    for (long endNanos = nowNanos + TimeUnit.SECONDS.toNanos(durationSeconds);
        nowNanos < endNanos;
        nowNanos += INTERVAL_NANOS) {
      sampleCount += sampler.sampleRequest(request, nowNanos).size();
    }
    return sampleCount;
  }
}
