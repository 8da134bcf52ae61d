package io.rejoindb.testbed.report;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.rejoindb.testbed.history.Outcome;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MeasurementsTest {
  private static final long MILLIS = 1_000_000;

  @TempDir Path directory;

  @Test
  void computesPercentilesOverAllGenerators() throws IOException {
    Statistics merged = mergeRuns(recordRun(2, 0, 995, 1), recordRun(2, 2_000, 5, 80));

    PhaseSummary.Group group = merged.total().groups().getFirst();
    assertThat(group.writes().answeredCount()).isEqualTo(1_000);
    assertThat(group.writes().p99Millis()).isCloseTo(1, withinPercentage(1));
    assertThat(group.writes().p999Millis()).isCloseTo(80, withinPercentage(1));
    assertThat(group.longestWriteStallMillis()).isEqualTo(80);
    assertThat(group.longestWriteStallEndTime()).isEqualTo(Instant.ofEpochMilli(2_080));
    assertThat(merged.total().failureCountsByReason()).containsEntry("timeout", 2L);
    assertThat(merged.total().seconds()).isEqualTo(12);
    assertThat(merged.series().get(2).writes().answeredCount()).isEqualTo(5);
  }

  @Test
  void refusesRunsOfOtherClustersOrTimes() {
    Measurements run = recordRun(2, 0, 1, 1);

    assertThatIllegalArgumentException()
        .isThrownBy(() -> mergeRuns(run, recordRun(3, 0, 1, 1)))
        .withMessageContaining("group count");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> mergeRuns(run, recordRun(2, 60_000, 1, 1)))
        .withMessageContaining("ended before");
  }

  @ParameterizedTest
  @CsvSource({"0, 900, 1800", "1800, 900, 0", "900, 1800, 0", "1800, 0, 900"})
  void alignsEachSeriesToTheNearestIntervalInAnyOrder(long first, long second, long third)
      throws IOException {
    Statistics merged =
        mergeRuns(recordRun(2, first, 1, 1), recordRun(2, second, 1, 1), recordRun(2, third, 1, 1));

    assertThat(merged.series())
        .extracting(interval -> interval.writes().answeredCount())
        .containsExactly(1L, 1L, 1L);
  }

  @ParameterizedTest
  @CsvSource({"0, 8000, 16000", "16000, 8000, 0", "8000, 0, 16000", "0, 16000, 8000"})
  void refusesDisjointRunsThatBothOverlapAThirdInAnyOrder(long first, long second, long third) {
    assertThatIllegalArgumentException()
        .isThrownBy(() ->
            mergeRuns(
                recordRun(2, first, 1, 1), recordRun(2, second, 1, 1), recordRun(2, third, 1, 1)))
        .withMessageContaining("ended before");
  }

  @Test
  void readsBackWhatWasWritten() throws IOException {
    Measurements run = recordRun(2, 5_000, 30, 7);
    Path file = directory.resolve("run");

    MeasurementFile.write(file, run);

    Statistics read = MeasurementFile.read(file).computeStatistics();
    assertThat(read.total()).isEqualTo(run.computeStatistics().total());
    assertThat(read.series()).isEqualTo(run.computeStatistics().series());
  }

  @Test
  void refusesTruncatedFile() throws IOException {
    Path file = directory.resolve("run");
    MeasurementFile.write(file, recordRun(2, 0, 30, 7));
    byte[] content = Files.readAllBytes(file);
    Files.write(file, Arrays.copyOf(content, content.length - 5));

    assertThatIllegalArgumentException()
        .isThrownBy(() -> MeasurementFile.read(file))
        .withMessageContaining("not a complete measurement file");
  }

  private Statistics mergeRuns(Measurements... runs) throws IOException {
    List<Path> files = new ArrayList<>();
    for (Measurements run : runs) {
      files.add(directory.resolve("run-" + files.size()));
      MeasurementFile.write(files.getLast(), run);
    }
    return MeasurementMerger.mergeFiles(files).computeStatistics();
  }

  /** Returns 10 s with consecutive writes to group 0, and one failed read of group 1. */
  private static Measurements recordRun(
      int groupCount, long startMillis, int writeCount, long latencyMillis) {
    var recorder = new LoadRecorder(groupCount, Duration.ofSeconds(1));
    long nowNanos = startMillis * MILLIS;
    recorder.startPhase("load", nowNanos);
    recorder.recordSend(1, false, nowNanos, nowNanos).recordFailure("timeout");
    for (int index = 0; index < writeCount; index++) {
      LoadRecorder.PendingRequest write = recorder.recordSend(0, true, nowNanos, nowNanos);
      nowNanos += latencyMillis * MILLIS;
      write.recordAnswer(Outcome.OK, nowNanos);
    }
    long endNanos = (startMillis + 10_000) * MILLIS;
    recorder.endPhase(endNanos);
    return recorder.computeStatistics(endNanos).measurements();
  }
}
