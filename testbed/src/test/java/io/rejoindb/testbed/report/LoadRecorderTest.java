package io.rejoindb.testbed.report;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.rejoindb.testbed.history.Outcome;
import java.io.ByteArrayInputStream;
import java.time.Duration;
import javax.xml.parsers.DocumentBuilderFactory;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.w3c.dom.Document;

class LoadRecorderTest {
  private static final long MILLIS = 1_000_000;

  private final LoadRecorder recorder = new LoadRecorder(2, Duration.ofSeconds(1), false);

  @BeforeEach
  void startPhase() {
    recorder.startPhase("first", 0);
  }

  @Test
  void measuresLatencyFromIntendedTime() {
    recorder.recordSend(0, true, 0, 40 * MILLIS).recordAnswer(Outcome.OK, 50 * MILLIS);

    PhaseSummary total = finishRun(1_000).total();

    assertThat(total.writes().maxMillis()).isCloseTo(50, withinPercentage(1));
    assertThat(total.schedulingLag().maxMillis()).isCloseTo(40, withinPercentage(1));
  }

  @Test
  void reportsNoRequestOfTheWarmUp() {
    var warmedUp = new LoadRecorder(1, Duration.ofSeconds(1), false);
    warmedUp.startWarmUp(0);
    warmedUp.recordSend(0, true, 0, 0).recordAnswer(Outcome.OK, 500 * MILLIS);
    warmedUp.startPhase("first", 1_000 * MILLIS);
    warmedUp
        .recordSend(0, true, 1_000 * MILLIS, 1_000 * MILLIS)
        .recordAnswer(Outcome.OK, 1_002 * MILLIS);
    warmedUp.endPhase(2_000 * MILLIS);

    PhaseSummary total = warmedUp.computeStatistics(2_000 * MILLIS).total();

    assertThat(total.writes().maxMillis()).isCloseTo(2, withinPercentage(1));
  }

  @Test
  void countsFailuresAsInfinitelySlowInTheirOwnGroup() {
    for (int index = 0; index < 990; index++) {
      recordWrite(0, index, index + 1);
    }
    for (int index = 0; index < 10; index++) {
      sendWrite(1, index).recordFailure("timeout", index * MILLIS);
    }

    Statistics statistics = finishRun(1_000);

    assertThat(statistics.total().writes().p99Millis()).isCloseTo(1, withinPercentage(1));
    assertThat(statistics.total().writes().p999Millis()).isInfinite();
    assertThat(new LoadReport(statistics, null, null).toJson())
        .containsEntry("worst_group_write_p99_ms", "Infinity")
        .containsEntry("failed_request_count", 10L)
        .containsEntry("violation_count", null);
  }

  @Test
  void excludesIdleTimeFromStalls() {
    recordWrite(0, 0, 2);
    recordWrite(0, 900, 903);
    assertThat(getLongestStallMillis(finishRun(5_000))).isEqualTo(3);
  }

  @Test
  void measuresStallFromOldestWriteWhicheverIsAcknowledgedFirst() {
    sendWrite(0, 100).recordFailure("timeout", 100 * MILLIS);
    LoadRecorder.PendingRequest slow = sendWrite(0, 200);
    recordWrite(0, 690, 700);
    slow.recordAnswer(Outcome.OK, 710 * MILLIS);
    assertThat(getLongestStallMillis(finishRun(5_000))).isEqualTo(600);
  }

  @Test
  void extendsStallOfGroupThatNeverRecovers() {
    sendWrite(1, 100).recordFailure("timeout", 100 * MILLIS);
    assertThat(getLongestStallMillis(finishRun(5_000))).isEqualTo(4_900);
  }

  @Test
  void attributesLatencyToSendPhaseAndThroughputToAnswerPhase() {
    LoadRecorder.PendingRequest write = sendWrite(0, 500);
    recorder.startPhase("second", 1_000 * MILLIS);
    write.recordAnswer(Outcome.OK, 1_500 * MILLIS);

    Statistics statistics = finishRun(2_000);

    assertThat(statistics.phases())
        .map(phase -> phase.writes().answeredCount())
        .containsExactly(1L, 0L);
    assertThat(statistics.phases()).map(PhaseSummary::writesPerSecond).containsExactly(0.0, 1.0);
    assertThat(statistics.total().writesPerSecond()).isEqualTo(0.5);
  }

  @Test
  void plotsWellFormedSvgWithLabelsAsText() throws Exception {
    recordWrite(0, 0, 2);
    sendWrite(0, 1_500).recordFailure("timeout", 1_500 * MILLIS);
    recorder.markEvent("kill <a&b>", 1_200 * MILLIS);

    String svg = LatencyPlot.render("</text>", finishRun(3_000));

    Document document =
        DocumentBuilderFactory.newInstance()
            .newDocumentBuilder()
            .parse(new ByteArrayInputStream(svg.getBytes(UTF_8)));
    assertThat(document.getDocumentElement().getTextContent()).contains("kill <a&b>", "</text>");
    assertThat(document.getElementsByTagName("circle").getLength()).isOne();
    assertThat(svg).doesNotContain("NaN", "Infinity");
  }

  private LoadRecorder.PendingRequest sendWrite(int group, long millis) {
    return recorder.recordSend(group, true, millis * MILLIS, millis * MILLIS);
  }

  private void recordWrite(int group, long sendMillis, long answerMillis) {
    sendWrite(group, sendMillis).recordAnswer(Outcome.OK, answerMillis * MILLIS);
  }

  private Statistics finishRun(long millis) {
    recorder.endPhase(millis * MILLIS);
    return recorder.computeStatistics(millis * MILLIS);
  }

  private static double getLongestStallMillis(Statistics statistics) {
    return statistics.total().findGroupWithLongestStall().longestWriteStallMillis();
  }
}
