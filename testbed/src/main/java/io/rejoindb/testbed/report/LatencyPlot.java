package io.rejoindb.testbed.report;

import java.math.BigDecimal;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;

/** Draws latency over time as a self-contained SVG image, with a logarithmic latency axis. */
public final class LatencyPlot {
  private static final int WIDTH = 900;
  private static final int HEIGHT = 420;
  private static final int LEFT = 70;
  private static final int RIGHT = WIDTH - 20;
  private static final int TOP = 80;
  private static final int BOTTOM = HEIGHT - 45;

  /** The row above the axis on which intervals with failed requests are marked. */
  private static final int FAILURE_Y = TOP - 12;

  private static final int MIN_EXPONENT = -1;
  private static final int MIN_TOP_EXPONENT = 2;
  private static final int MAX_TICK_COUNT = 12;
  private static final int MIN_EVENT_LABEL_DISTANCE = 14;

  private static final List<Curve> CURVES =
      List.of(
          new Curve("write max", "#9ecae1", Statistics.Interval::writes, LatencySummary::maxMillis),
          new Curve("write p99", "#08519c", Statistics.Interval::writes, LatencySummary::p99Millis),
          new Curve("write p50", "#31a354", Statistics.Interval::writes, LatencySummary::p50Millis),
          new Curve("read p99", "#e6550d", Statistics.Interval::reads, LatencySummary::p99Millis));

  private final StringBuilder svg = new StringBuilder();
  private final Statistics statistics;
  private final double endSeconds;
  private final int topExponent;

  private record Curve(
      String label,
      String color,
      Function<Statistics.Interval, LatencySummary> requests,
      ToDoubleFunction<LatencySummary> percentile) {

    double getMillis(Statistics.Interval interval) {
      return percentile.applyAsDouble(requests.apply(interval));
    }
  }

  private LatencyPlot(Statistics statistics) {
    this.statistics = statistics;
    endSeconds = Math.max(statistics.total().seconds(), 1);
    double maxMillis =
        statistics.series().stream()
            .flatMapToDouble(interval -> CURVES.stream().mapToDouble(c -> c.getMillis(interval)))
            .filter(Double::isFinite)
            .reduce(1, Math::max);
    topExponent = Math.max(MIN_TOP_EXPONENT, (int) Math.ceil(Math.log10(maxMillis)));
  }

  public static String render(String title, Statistics statistics) {
    var plot = new LatencyPlot(statistics);
    plot.append(
        "<svg xmlns='http://www.w3.org/2000/svg' viewBox='0 0 %d %d' font-family='sans-serif'"
            + " font-size='12'><rect width='100%%' height='100%%' fill='white'/>",
        WIDTH, HEIGHT);
    plot.drawHeading(title);
    plot.drawLatencyAxis();
    plot.drawTimeAxis();
    plot.drawEvents();
    CURVES.forEach(plot::drawCurve);
    plot.drawFailures();
    plot.append("</svg>");
    return plot.svg.toString();
  }

  private void drawHeading(String title) {
    PhaseSummary total = statistics.total();
    append("<text x='%d' y='22' font-size='16'>%s</text>", LEFT, escapeText(title));
    append(
        "<text x='%d' y='42' fill='#555'>%,.0f writes/s, %,.0f reads/s; worst group's write p99 %s;"
            + " longest write stall %s; %,d failed</text>",
        LEFT,
        total.writesPerSecond(),
        total.readsPerSecond(),
        TextReports.formatMillis(total.findWorstGroup().writes().p99Millis()),
        TextReports.formatMillis(total.findGroupWithLongestStall().longestWriteStallMillis()),
        total.getFailedRequestCount());
    for (int index = 0; index < CURVES.size(); index++) {
      int x = LEFT + 100 * index;
      Curve curve = CURVES.get(index);
      append("<path d='M%d %d h16' stroke='%s' stroke-width='3'/>", x, HEIGHT - 12, curve.color());
      append("<text x='%d' y='%d'>%s</text>", x + 20, HEIGHT - 8, curve.label());
    }
  }

  private void drawLatencyAxis() {
    for (int exponent = MIN_EXPONENT; exponent <= topExponent; exponent++) {
      BigDecimal millis = BigDecimal.ONE.scaleByPowerOfTen(exponent);
      double y = getY(millis.doubleValue());
      append("<path d='M%d %.1f H%d' stroke='#ddd'/>", LEFT, y, RIGHT);
      drawAxisLabel(y, millis.toPlainString() + " ms");
    }
  }

  private void drawTimeAxis() {
    long stepSeconds = 1;
    for (int index = 0; endSeconds / stepSeconds > MAX_TICK_COUNT; index++) {
      stepSeconds = index % 3 == 1 ? stepSeconds * 5 / 2 : stepSeconds * 2; // 1, 2, 5, 10, ...
    }
    for (long seconds = 0; seconds <= endSeconds; seconds += stepSeconds) {
      append(
          "<text x='%.1f' y='%d' text-anchor='middle'>%d s</text>",
          getX((double) seconds), BOTTOM + 16, seconds);
    }
  }

  private void drawEvents() {
    double previousX = Double.NEGATIVE_INFINITY;
    for (Statistics.Event event : statistics.events()) {
      double x = getX(event.seconds());
      // A label may move right by one distance, so that both of two close events have one.
      if (x >= previousX) {
        double labelX = Math.max(x, previousX + MIN_EVENT_LABEL_DISTANCE);
        append("<path d='M%.1f %d V%d' stroke='#999' stroke-dasharray='3'/>", x, TOP, BOTTOM);
        append(
            "<text transform='translate(%.1f %d) rotate(-90)' text-anchor='end' font-size='10'"
                + " fill='#555'>%s</text>",
            labelX - 3, TOP + 2, escapeText(event.label()));
        previousX = labelX;
      }
    }
  }

  private void drawCurve(Curve curve) {
    var points = new StringBuilder();
    for (Statistics.Interval interval : statistics.series()) {
      if (!curve.requests().apply(interval).isEmpty()) {
        points.append(
            String.format(
                Locale.ROOT,
                "%.1f,%.1f ",
                getX(interval.seconds()),
                getY(curve.getMillis(interval))));
      }
    }
    append(
        "<polyline fill='none' stroke='%s' stroke-width='1.2' points='%s'/>",
        curve.color(), points);
  }

  private void drawFailures() {
    drawAxisLabel(FAILURE_Y, "failed");
    for (Statistics.Interval interval : statistics.series()) {
      if (interval.writes().failedCount() + interval.reads().failedCount() > 0) {
        append(
            "<circle cx='%.1f' cy='%d' r='2.5' fill='#d00'/>", getX(interval.seconds()), FAILURE_Y);
      }
    }
  }

  private void drawAxisLabel(double y, String label) {
    append("<text x='%d' y='%.1f' text-anchor='end'>%s</text>", LEFT - 6, y + 4, label);
  }

  private double getX(double seconds) {
    return LEFT + (RIGHT - LEFT) * Math.min(seconds / endSeconds, 1);
  }

  private double getY(double millis) {
    if (Double.isInfinite(millis)) {
      return FAILURE_Y;
    }
    double fraction = (Math.log10(millis) - MIN_EXPONENT) / (topExponent - MIN_EXPONENT);
    return BOTTOM - (BOTTOM - TOP) * Math.max(fraction, 0);
  }

  @SuppressWarnings("AnnotateFormatMethod") // The annotation is not a dependency of this project.
  private void append(String format, Object... arguments) {
    svg.append(String.format(Locale.ROOT, format, arguments)).append('\n');
  }

  private static String escapeText(String text) {
    return text.replace("&", "&amp;").replace("<", "&lt;").replace(">", "&gt;");
  }
}
