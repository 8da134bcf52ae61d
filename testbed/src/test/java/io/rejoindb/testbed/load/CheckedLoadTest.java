package io.rejoindb.testbed.load;

import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.config.ClusterLayout;
import io.rejoindb.testbed.check.HistoryChecker;
import io.rejoindb.testbed.check.Violation;
import io.rejoindb.testbed.load.InMemoryServer.Fault;
import io.rejoindb.testbed.load.LoadOptions.WorkloadKind;
import io.rejoindb.testbed.report.LoadReport;
import io.rejoindb.testbed.report.PhaseSummary;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Runs the whole pipeline, from requests to the verdict, against a model server. */
@Timeout(60)
class CheckedLoadTest {
  private static final ClusterLayout LAYOUT = new ClusterLayout("orders", 2, 5, 0);
  private static final int KEYS_PER_GROUP = 10;
  private static final Duration READ_BACK_TIMEOUT = Duration.ofMillis(50);

  @TempDir Path directory;
  private final List<Path> historyFiles = new ArrayList<>();

  @ParameterizedTest
  @CsvSource({"ORDERS,NONE", "ORDERS,LOST_REPLY", "KEY_VALUE,NONE", "KEY_VALUE,LOST_REPLY"})
  void acceptsCorrectServer(WorkloadKind workload, Fault fault) throws Exception {
    try (var server = new InMemoryServer(fault)) {
      LoadReport report = runLoad(server, createOptions(workload).preload(true));

      assertThat(report.checkResult().examples()).isEmpty();
      assertThat(report.checkResult().readBackKeyCount()).isEqualTo(2 * KEYS_PER_GROUP);
      assertThat(report.failedRequestCount() > 0).isEqualTo(fault == Fault.LOST_REPLY);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "ORDERS,LOST_WRITE,LOST_WRITE",
    "ORDERS,DOUBLE_APPLY,DOUBLE_APPLY",
    "ORDERS,APPLIED_BUT_REJECTED,REJECTED_WRITE_APPLIED",
    "ORDERS,HALF_TRANSACTION,PARTIAL_TRANSACTION",
    "ORDERS,IGNORED_DELETE,RESURRECTED_ROW",
    "ORDERS,ALTERED_VALUE,INVALID_REPLY",
    "KEY_VALUE,LOST_WRITE,STALE_READ",
    "KEY_VALUE,APPLIED_BUT_REJECTED,REJECTED_WRITE_APPLIED",
    "KEY_VALUE,ALTERED_VALUE,INVALID_REPLY"
  })
  void reportsFaultyServer(WorkloadKind workload, Fault fault, Violation.Kind expectedKind)
      throws Exception {
    try (var server = new InMemoryServer(fault)) {
      LoadReport report = runLoad(server, createOptions(workload));

      assertThat(report.checkResult().violationCounts()).containsKey(expectedKind);
      assertThat(report.toText()).contains(expectedKind.getLabel());
    }
  }

  @ParameterizedTest
  @EnumSource
  void reportsDataLostAfterTheLoad(WorkloadKind workload) throws Exception {
    try (var server = new InMemoryServer(Fault.NONE);
        CheckedLoad load = startLoad(server, createOptions(workload).preload(true))) {
      load.stop();
      server.deleteAllRecords();
      load.readBack(READ_BACK_TIMEOUT);

      assertThat(load.check().checkResult().violationCounts())
          .containsOnlyKeys(Violation.Kind.LOST_WRITE);
    }
  }

  @Test
  void reportsEveryKeyThatCannotBeReadBack() throws Exception {
    try (var server = new InMemoryServer(Fault.NONE);
        CheckedLoad load = startLoad(server, createOptions(WorkloadKind.ORDERS).preload(true))) {
      load.stop();
      server.rejectAllCommands();
      load.readBack(READ_BACK_TIMEOUT);

      assertThat(load.check().checkResult().violationCounts())
          .containsEntry(Violation.Kind.UNREADABLE_KEY, 2L * KEYS_PER_GROUP);
    }
  }

  @ParameterizedTest
  @EnumSource
  void checksRepeatedRunsSeparatelyAndTogether(WorkloadKind workload) throws Exception {
    try (var server = new InMemoryServer(Fault.NONE)) {
      assertThat(runLoad(server, createOptions(workload)).violationCount()).isZero();
      assertThat(runLoad(server, createOptions(workload)).violationCount()).isZero();
    }
    assertThat(HistoryChecker.check(historyFiles, Duration.ofMillis(1)).examples()).isEmpty();
  }

  @Test
  void findsLossOfEarlierRunsDataByReadingAllKeys() throws Exception {
    try (var server = new InMemoryServer(Fault.NONE)) {
      runLoad(server, createOptions(WorkloadKind.KEY_VALUE).preload(true));
      server.deleteAllRecords();
      try (CheckedLoad load =
          startLoad(server, createOptions(WorkloadKind.KEY_VALUE).rates(0, 1).readsAllKeys(true))) {
        load.readBack(READ_BACK_TIMEOUT);
        assertThat(load.check().checkResult().readBackKeyCount()).isEqualTo(2 * KEYS_PER_GROUP);
      }
    }
    assertThat(HistoryChecker.check(historyFiles, Duration.ZERO).violationCounts())
        .containsKey(Violation.Kind.LOST_WRITE);
  }

  @Test
  void acceptsWritesThatSenderRepeatsWithNewValues() throws Exception {
    try (var server = new InMemoryServer(Fault.LOST_REPLY_WITH_RETRY)) {
      LoadReport report = runLoad(server, createOptions(WorkloadKind.KEY_VALUE));

      assertThat(report.checkResult().examples()).isEmpty();
      assertThat(report.failedRequestCount()).isZero();
    }
  }

  @Test
  void chargesPauseToEveryRequestThatWasDueDuringIt() throws Exception {
    try (var server = new InMemoryServer(Fault.NONE);
        CheckedLoad load = startLoad(server, LoadOptions.builder().rates(2_000, 0))) {
      waitForWrites(load, 10);
      server.pause(Duration.ofSeconds(1));
      waitForWrites(load, load.getProgress().writeCount() + 500);
      PhaseSummary total = load.stop().total();

      // A closed loop would have sent one slow request, and left the median unchanged.
      assertThat(total.writes().p50Millis()).isGreaterThan(100);
      assertThat(total.findGroupWithLongestStall().longestWriteStallMillis()).isGreaterThan(500);
      assertThat(total.schedulingLag().answeredCount()).isPositive();
    }
  }

  private static LoadOptions.Builder createOptions(WorkloadKind workload) {
    return LoadOptions.builder()
        .workload(workload)
        .keysPerGroup(KEYS_PER_GROUP)
        .pacing(new Pacing.ClosedLoop(8, 0.7));
  }

  private LoadReport runLoad(InMemoryServer server, LoadOptions.Builder options) throws Exception {
    try (CheckedLoad load = startLoad(server, options)) {
      waitForWrites(load, 2_000);
      load.readBack(READ_BACK_TIMEOUT);
      return load.check();
    }
  }

  private CheckedLoad startLoad(InMemoryServer server, LoadOptions.Builder options)
      throws Exception {
    historyFiles.add(directory.resolve(historyFiles.size() + ".history"));
    return CheckedLoad.start(server, LAYOUT, options.build(), historyFiles.getLast());
  }

  private static void waitForWrites(CheckedLoad load, long writeCount) throws InterruptedException {
    while (load.getProgress().writeCount() < writeCount) {
      Thread.sleep(5);
    }
  }
}
