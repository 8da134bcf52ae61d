package io.rejoindb.testbed.check;

import static io.rejoindb.testbed.check.Violation.Kind.CONDITION_IGNORED;
import static io.rejoindb.testbed.check.Violation.Kind.DOUBLE_APPLY;
import static io.rejoindb.testbed.check.Violation.Kind.LOST_WRITE;
import static io.rejoindb.testbed.check.Violation.Kind.PARTIAL_TRANSACTION;
import static io.rejoindb.testbed.check.Violation.Kind.REJECTED_WRITE_APPLIED;
import static io.rejoindb.testbed.check.Violation.Kind.RESURRECTED_ROW;
import static io.rejoindb.testbed.check.Violation.Kind.STALE_READ;
import static io.rejoindb.testbed.check.Violation.Kind.UNREADABLE_KEY;
import static io.rejoindb.testbed.check.Violation.Kind.UNWRITTEN_VALUE;
import static io.rejoindb.testbed.check.Violation.Kind.VERSION_ORDER;
import static io.rejoindb.testbed.history.Action.UNCONDITIONAL;
import static io.rejoindb.testbed.history.Outcome.CONDITION_FAILED;
import static io.rejoindb.testbed.history.Outcome.NOT_APPLIED;
import static io.rejoindb.testbed.history.Outcome.OK;
import static io.rejoindb.testbed.history.Outcome.UNKNOWN;
import static io.rejoindb.testbed.history.WriteIds.ABSENT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rejoindb.testbed.history.Action;
import io.rejoindb.testbed.history.Action.Get;
import io.rejoindb.testbed.history.Action.Page;
import io.rejoindb.testbed.history.Action.Put;
import io.rejoindb.testbed.history.Action.Transaction;
import io.rejoindb.testbed.history.HistoryWriter;
import io.rejoindb.testbed.history.Operation;
import io.rejoindb.testbed.history.Outcome;
import io.rejoindb.testbed.history.WriteIds;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Plants each kind of violation in a history file. */
class HistoryCheckerTest {
  private static final long FIRST = WriteIds.create(1, 1);
  private static final long SECOND = WriteIds.create(1, 2);
  private static final long FROM_EARLIER_RUN = WriteIds.create(7, 1);

  @TempDir Path directory;
  private final List<Operation> history = new ArrayList<>();

  @Test
  void reportsLostWriteOfRegister() throws IOException {
    append(OK, new Put(FIRST));
    append(OK, new Get(ABSENT, true));
    assertThat(findViolationKinds()).containsExactly(LOST_WRITE);
  }

  @Test
  void reportsStaleReadOfRegister() throws IOException {
    append(OK, new Put(FIRST));
    append(OK, new Put(SECOND));
    append(OK, new Get(FIRST, false));
    assertThat(findViolationKinds()).containsExactly(STALE_READ);
  }

  @Test
  void acceptsUnknownWriteThatIsAppliedLateOrNever() throws IOException {
    append(UNKNOWN, new Put(FIRST));
    append(UNKNOWN, new Put(SECOND));
    append(OK, new Get(ABSENT, false));
    append(OK, new Get(FIRST, true));
    assertThat(findViolationKinds()).isEmpty();
  }

  @Test
  void reportsUnknownWriteThatIsAppliedTwice() throws IOException {
    append(UNKNOWN, new Put(FIRST));
    append(OK, new Get(FIRST, false));
    append(OK, new Put(SECOND));
    append(OK, new Get(FIRST, false));
    assertThat(findViolationKinds()).containsExactly(STALE_READ);
  }

  @Test
  void reportsVisibleWriteThatWasReportedAsNotApplied() throws IOException {
    append(NOT_APPLIED, new Put(FIRST));
    append(OK, new Get(FIRST, false));
    assertThat(findViolationKinds()).containsExactly(REJECTED_WRITE_APPLIED);
  }

  @Test
  void reportsReadBeforeItsWrite() throws IOException {
    append(OK, new Get(FIRST, false));
    append(OK, new Put(FIRST));
    assertThat(findViolationKinds()).containsExactly(UNWRITTEN_VALUE);
  }

  @Test
  void acceptsValueOfEarlierRunOnlyAsInitialState() throws IOException {
    append(OK, new Get(FROM_EARLIER_RUN, false));
    append(OK, new Put(FIRST));
    assertThat(findViolationKinds()).isEmpty();
    append(OK, new Get(FROM_EARLIER_RUN, true));
    assertThat(findViolationKinds()).containsExactly(LOST_WRITE);
  }

  @Test
  void reportsDisappearanceOfValueOfEarlierRun() throws IOException {
    append(OK, new Get(FROM_EARLIER_RUN, false));
    append(OK, new Get(ABSENT, false));
    assertThat(findViolationKinds()).containsExactly(STALE_READ);
  }

  @Test
  void reportsInvalidReply() throws IOException {
    append(Outcome.INVALID_REPLY, new Get(ABSENT, false));
    assertThat(findViolationKinds()).containsExactly(Violation.Kind.INVALID_REPLY);
  }

  @Test
  void reportsKeyUntilItsReadBackIsAnswered() throws IOException {
    append(OK, new Put(FIRST));
    append(NOT_APPLIED, new Get(ABSENT, true));
    assertThat(findViolationKinds()).containsExactly(UNREADABLE_KEY);
    append(OK, new Get(FIRST, true));
    assertThat(findViolationKinds()).isEmpty();
  }

  @Test
  void reportsLostTransaction() throws IOException {
    append(OK, new Transaction(FIRST, UNCONDITIONAL, 0, 0, 1));
    append(OK, new Transaction(SECOND, UNCONDITIONAL, 0, 0, 1));
    assertThat(findViolationKinds()).containsExactly(LOST_WRITE);
  }

  @Test
  void reportsTransactionMissingFromReadBack() throws IOException {
    append(OK, new Transaction(FIRST, UNCONDITIONAL, 0, 0, 1));
    append(OK, new Page(0, 0, ABSENT, new long[0], true));
    assertThat(findViolationKinds()).containsExactly(LOST_WRITE);
  }

  @Test
  void reportsStalePage() throws IOException {
    append(OK, new Transaction(FIRST, UNCONDITIONAL, 0, 0, 1));
    append(OK, new Transaction(SECOND, UNCONDITIONAL, 0, 0, 2));
    append(OK, createPage(1, FIRST));
    assertThat(findViolationKinds()).containsExactly(STALE_READ);
  }

  @Test
  void reportsDoubleIncrement() throws IOException {
    append(OK, new Transaction(FIRST, UNCONDITIONAL, 0, 0, 1));
    append(OK, new Transaction(SECOND, UNCONDITIONAL, 0, 0, 3));
    assertThat(findViolationKinds()).containsExactly(DOUBLE_APPLY);
  }

  @Test
  void attributesOneIncrementToEachUnknownTransaction() throws IOException {
    append(UNKNOWN, new Transaction(FIRST, UNCONDITIONAL, 0, 0, 0));
    append(OK, new Transaction(SECOND, UNCONDITIONAL, 0, 0, 2));
    assertThat(findViolationKinds()).isEmpty();
    append(OK, new Transaction(WriteIds.create(1, 3), UNCONDITIONAL, 0, 0, 4));
    assertThat(findViolationKinds()).containsExactly(DOUBLE_APPLY);
  }

  @Test
  void reportsHalfTransaction() throws IOException {
    append(OK, new Transaction(FIRST, 0, 0b11, 0, 1));
    append(OK, createPage(1, FIRST, FIRST, ABSENT));
    assertThat(findViolationKinds()).containsExactly(PARTIAL_TRANSACTION);
  }

  @Test
  void reportsResurrectedRow() throws IOException {
    append(OK, new Transaction(FIRST, 0, 0b1, 0, 1));
    append(OK, new Transaction(SECOND, 1, 0, 0b1, 2));
    append(OK, createPage(2, SECOND, FIRST));
    assertThat(findViolationKinds()).containsExactly(RESURRECTED_ROW);
  }

  @Test
  void reportsIgnoredCondition() throws IOException {
    append(OK, new Transaction(FIRST, 0, 0, 0, 1));
    append(OK, new Transaction(SECOND, 0, 0, 0, 2));
    assertThat(findViolationKinds()).containsExactly(CONDITION_IGNORED);
  }

  @Test
  void reportsRowOfTransactionWhoseConditionFailed() throws IOException {
    append(OK, new Transaction(FIRST, 0, 0, 0, 1));
    append(CONDITION_FAILED, new Transaction(SECOND, 0, 0b1, 0, 0));
    append(OK, createPage(1, FIRST, SECOND));
    assertThat(findViolationKinds()).containsExactly(REJECTED_WRITE_APPLIED);
  }

  @Test
  void reportsRepeatedVersion() throws IOException {
    append(OK, new Transaction(FIRST, 0, 0, 0, 1));
    append(OK, new Page(1, 50, FIRST, new long[0], false));
    append(OK, new Transaction(SECOND, 1, 0, 0, 2));
    append(OK, new Page(2, 50, SECOND, new long[0], false));
    assertThat(findViolationKinds()).containsExactly(VERSION_ORDER);
  }

  @Test
  void appliesClockSkewBetweenMergedHistories() throws IOException {
    List<Path> files =
        List.of(
            writeHistory(1, List.of(new Operation(0, 0, 100, OK, new Put(FIRST)))),
            writeHistory(2, List.of(new Operation(0, 150, 160, OK, new Get(ABSENT, false)))));
    assertThat(HistoryChecker.check(files, Duration.ofNanos(50)).violationCount()).isZero();
    assertThat(HistoryChecker.check(files, Duration.ofNanos(49)).violationCount()).isOne();
  }

  @Test
  void refusesSameHistoryTwice() throws IOException {
    Path file = writeHistory(1, history);
    assertThatThrownBy(() -> HistoryChecker.check(List.of(file, file), Duration.ZERO))
        .hasMessageContaining("same history");
  }

  @Test
  void findsOneStaleReadAmongMillionConcurrentOperationsOnOneKey() throws IOException {
    for (int time = 0; time < 1_000_000; time++) {
      long writeId = WriteIds.create(1, time / 2);
      Action action = time % 2 == 0 ? new Put(writeId) : new Get(writeId, false);
      history.add(new Operation(0, time - 2_000, time + 2_000, OK, action));
    }
    assertThat(findViolationKinds()).isEmpty();
    history.add(
        new Operation(0, 900_000, 900_001, OK, new Get(WriteIds.create(1, 445_000), false)));
    assertThat(findViolationKinds()).containsExactly(STALE_READ);
  }

  private static Page createPage(long revision, long writeId, long... rowWriteIds) {
    return new Page(revision, revision, writeId, rowWriteIds, false);
  }

  /** Adds an operation that starts after all earlier ones have completed. */
  private void append(Outcome outcome, Action action) {
    long time = 10L * history.size();
    history.add(new Operation(0, time, time + 5, outcome, action));
  }

  private Set<Violation.Kind> findViolationKinds() throws IOException {
    CheckResult result = HistoryChecker.check(writeHistory(1, history));
    assertThat(result.checkedOperationCount()).isEqualTo(history.size());
    return result.violationCounts().keySet();
  }

  private Path writeHistory(int sourceId, List<Operation> operations) throws IOException {
    Path file = directory.resolve(sourceId + "-" + operations.size() + ".history");
    try (var writer = new HistoryWriter(file, sourceId)) {
      operations.forEach(writer::append);
    }
    return file;
  }
}
