package io.rejoindb.testbed.report;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.rejoindb.testbed.check.CheckResult;
import io.rejoindb.testbed.check.Violation;
import io.rejoindb.testbed.history.Outcome;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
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

    MeasurementFile.write(file, run, null);

    Statistics read = MeasurementFile.read(file).run().computeStatistics();
    assertThat(read.total()).isEqualTo(run.computeStatistics().total());
    assertThat(read.series()).isEqualTo(run.computeStatistics().series());
  }

  @Test
  void refusesTruncatedFile() throws IOException {
    Path file = directory.resolve("run");
    MeasurementFile.write(file, recordRun(2, 0, 30, 7), null);
    byte[] content = Files.readAllBytes(file);
    Files.write(file, Arrays.copyOf(content, content.length - 5));

    assertThatIllegalArgumentException()
        .isThrownBy(() -> MeasurementFile.read(file))
        .withMessageContaining("not a complete measurement file");
  }

  @Test
  void acknowledgementToAnyGeneratorEndsTheStall() throws IOException {
    Measurements pausedGenerator = recordWrites(100, 600);

    Statistics merged = mergeRuns(pausedGenerator, recordWrites(190, 200, 440, 450, 540, 550));

    PhaseSummary.Group group = merged.total().groups().getFirst();
    assertThat(group.longestWriteStallMillis()).isEqualTo(250);
    assertThat(group.longestWriteStallEndTime()).isEqualTo(Instant.ofEpochMilli(450));
  }

  @Test
  void stallExcludesTimeInWhichNoWriteWasDue() throws IOException {
    Statistics merged = mergeRuns(recordWrites(0, 10, 5_000, 5_090), recordWrites(5_020, 5_070));

    assertThat(merged.total().groups().getFirst().longestWriteStallMillis()).isEqualTo(70);
  }

  @Test
  void subtractsClockOffsetsBeforeComputingStalls() throws IOException {
    List<Path> files =
        List.of(writeFile(recordWrites(100, 200), null), writeFile(recordWrites(140, 240), null));

    LoadReport merged =
        MeasurementMerger.mergeFiles(files, List.of(Duration.ZERO, Duration.ofMillis(70)));

    PhaseSummary.Group group = merged.statistics().total().groups().getFirst();
    assertThat(group.longestWriteStallMillis()).isEqualTo(100);
    assertThat(group.longestWriteStallEndTime()).isEqualTo(Instant.ofEpochMilli(170));
  }

  @ParameterizedTest
  @CsvSource({"500, 30", "2000, 0", "3500, 4000", "6000, 4000", "9500, 5"})
  void findsSlowestWriteThatOverlapsTheWindow(long timeMillis, double expectedMillis)
      throws IOException {
    Statistics merged =
        mergeRuns(recordWrites(0, 10, 4_000, 8_000), recordWrites(700, 730, 9_000, 9_005));

    SlowestRequests slowest = findSlowestRequests(merged, 0, timeMillis);

    assertThat(slowest.writeMillis()).isEqualTo(expectedMillis);
    assertThat(slowest.readMillis()).isZero();
  }

  @Test
  void failedRequestIsTheSlowest() throws IOException {
    Statistics merged = mergeRuns(recordRun(2, 0, 1, 1));

    assertThat(findSlowestRequests(merged, 1, 0).readMillis()).isInfinite();
  }

  @ParameterizedTest
  @CsvSource({"1, 0, the group must be", "0, 12000, the time must be"})
  void refusesEventOutsideTheRun(int group, long timeMillis, String expectedMessage) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> findSlowestRequests(mergeRuns(recordWrites(0, 1)), group, timeMillis))
        .withMessageContaining(expectedMessage);
  }

  @Test
  void addsViolationCounts() throws IOException {
    LoadReport merged = mergeFiles(writeCheckedFile(2), writeCheckedFile(0), writeCheckedFile(3));

    assertThat(merged.toJson())
        .containsEntry("violation_count", 5L)
        .containsEntry("violation_counts", Map.of("lost_write", 5L))
        .containsEntry("checked_operation_count", 300L)
        .containsEntry("read_back_key_count", 30L);
    assertThat(merged.toText()).contains("lost_write on key 7: missing");
  }

  @Test
  void uncheckedRunPreventsCleanVerdictButHidesNoViolation() throws IOException {
    Path uncheckedFile = writeFile(recordWrites(0, 1), null);

    assertThat(mergeFiles(uncheckedFile, writeCheckedFile(0)).checkResult()).isNull();
    assertThat(mergeFiles(uncheckedFile, writeCheckedFile(2)).violationCount()).isEqualTo(2);
  }

  private static SlowestRequests findSlowestRequests(
      Statistics merged, int group, long timeMillis) {
    return merged
        .measurements()
        .findSlowestRequests(group, Instant.ofEpochMilli(timeMillis), Duration.ofSeconds(1));
  }

  private Statistics mergeRuns(Measurements... runs) throws IOException {
    List<Path> files = new ArrayList<>();
    for (Measurements run : runs) {
      files.add(writeFile(run, null));
    }
    return mergeFiles(files.toArray(Path[]::new)).statistics();
  }

  private static LoadReport mergeFiles(Path... files) throws IOException {
    return MeasurementMerger.mergeFiles(
        List.of(files), Collections.nCopies(files.length, Duration.ZERO));
  }

  private Path writeCheckedFile(int violationCount) throws IOException {
    var example = new Violation(Violation.Kind.LOST_WRITE, 7, "missing");
    Map<Violation.Kind, Long> counts = Map.of(example.kind(), (long) violationCount);
    List<Violation> examples = Collections.nCopies(violationCount, example);
    return writeFile(recordWrites(0, 1), new CheckResult(100, 10, Duration.ZERO, counts, examples));
  }

  private Path writeFile(Measurements run, @Nullable CheckResult checkResult) throws IOException {
    Path file = Files.createTempFile(directory, "run", "");
    MeasurementFile.write(file, run, checkResult);
    return file;
  }

  /** Returns 10 s of one group. {@code timesMillis} holds each write's send and answer time. */
  private static Measurements recordWrites(long... timesMillis) {
    var recorder = new LoadRecorder(1, Duration.ofSeconds(1), true);
    recorder.startPhase("load", 0);
    for (int index = 0; index < timesMillis.length; index += 2) {
      long sendNanos = timesMillis[index] * MILLIS;
      recorder
          .recordSend(0, true, sendNanos, sendNanos)
          .recordAnswer(Outcome.OK, timesMillis[index + 1] * MILLIS);
    }
    recorder.endPhase(10_000 * MILLIS);
    return recorder.computeStatistics(10_000 * MILLIS).measurements();
  }

  /** Returns 10 s with consecutive writes to group 0, and one failed read of group 1. */
  private static Measurements recordRun(
      int groupCount, long startMillis, int writeCount, long latencyMillis) {
    var recorder = new LoadRecorder(groupCount, Duration.ofSeconds(1), true);
    long nowNanos = startMillis * MILLIS;
    recorder.startPhase("load", nowNanos);
    recorder.recordSend(1, false, nowNanos, nowNanos).recordFailure("timeout", nowNanos);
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
