package io.rejoindb.testbed.report;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * When one group stalled, and when its slowest requests were outstanding. Its size is bounded both
 * by the number of requests and by the duration. Only the recording methods are thread-safe.
 */
final class Timeline {
  private static final long WRITE_RESOLUTION_NANOS = 1_000_000;
  private static final long READ_RESOLUTION_NANOS = 100_000_000;
  private static final long FILE_RESOLUTION_NANOS = 100_000;

  /** Each ends with an acknowledgement, or with the run. */
  private final List<Span> stalls = new ArrayList<>();

  private final List<Span> slowestWrites = new ArrayList<>();
  private final List<Span> slowestReads = new ArrayList<>();
  private final List<List<Span>> spanLists = List.of(stalls, slowestWrites, slowestReads);

  /** A stall, or a request from its intended send time to its result. */
  record Span(long startNanos, long endNanos, boolean isFailed) {
    /** A failed request is infinitely slow. */
    double getMillis() {
      return isFailed ? Double.POSITIVE_INFINITY : (endNanos - startNanos) / 1e6;
    }
  }

  synchronized void recordStall(long durationNanos, long endNanos) {
    keepLongest(
        stalls, new Span(endNanos - durationNanos, endNanos, false), WRITE_RESOLUTION_NANOS);
  }

  synchronized void recordRequest(boolean isWrite, Span request) {
    if (isWrite) {
      keepLongest(slowestWrites, request, WRITE_RESOLUTION_NANOS);
    } else {
      keepLongest(slowestReads, request, READ_RESOLUTION_NANOS);
    }
  }

  List<Span> listWrites() {
    return slowestWrites.stream().sorted(Comparator.comparingLong(Span::startNanos)).toList();
  }

  /** Adds the timeline of a generator whose clock is ahead by {@code clockOffsetNanos}. */
  void add(Timeline other, long clockOffsetNanos) {
    for (int index = 0; index < spanLists.size(); index++) {
      for (Span span : other.spanLists.get(index)) {
        long startNanos = span.startNanos - clockOffsetNanos;
        long endNanos = span.endNanos - clockOffsetNanos;
        spanLists.get(index).add(new Span(startNanos, endNanos, span.isFailed));
      }
    }
  }

  /** Returns the longest span in which any generator had a write due and none got an answer. */
  Span findLongestStall() {
    List<Span> sorted = stalls.stream().sorted(Comparator.comparingLong(Span::endNanos)).toList();
    var longest = new Span(0, 0, false);
    long earliestDueNanos = Long.MAX_VALUE;
    for (int index = sorted.size() - 1; index >= 0; index--) {
      earliestDueNanos = Math.min(earliestDueNanos, sorted.get(index).startNanos);
      long previousEndNanos = index == 0 ? Long.MIN_VALUE : sorted.get(index - 1).endNanos;
      var stall =
          new Span(Math.max(earliestDueNanos, previousEndNanos), sorted.get(index).endNanos, false);
      if (stall.getMillis() >= longest.getMillis()) {
        longest = stall;
      }
    }
    return longest;
  }

  /** Returns the highest latency of the requests that overlap the given span, or else zero. */
  double findSlowestMillis(boolean isWrite, long startNanos, long endNanos) {
    List<Span> requests = isWrite ? slowestWrites : slowestReads;
    return requests.stream()
        .filter(request -> request.startNanos <= endNanos && request.endNanos >= startNanos)
        .mapToDouble(Span::getMillis)
        .max()
        .orElse(0);
  }

  /** Writes differences, one field at a time, because that compresses best. */
  void writeTo(DataOutput output) throws IOException {
    for (List<Span> spans : spanLists) {
      output.writeInt(spans.size());
      long previousEnd = 0;
      for (Span span : spans) {
        long end = span.endNanos / FILE_RESOLUTION_NANOS;
        output.writeLong(end - previousEnd);
        previousEnd = end;
      }
      for (Span span : spans) {
        output.writeLong(Math.ceilDiv(span.endNanos - span.startNanos, FILE_RESOLUTION_NANOS));
        output.writeBoolean(span.isFailed);
      }
    }
  }

  static Timeline readFrom(DataInput input) throws IOException {
    var timeline = new Timeline();
    for (List<Span> spans : timeline.spanLists) {
      long[] endDifferences = new long[input.readInt()];
      for (int index = 0; index < endDifferences.length; index++) {
        endDifferences[index] = input.readLong();
      }
      long endNanos = 0;
      for (long difference : endDifferences) {
        endNanos += difference * FILE_RESOLUTION_NANOS;
        long startNanos = endNanos - input.readLong() * FILE_RESOLUTION_NANOS;
        spans.add(new Span(startNanos, endNanos, input.readBoolean()));
      }
    }
    return timeline;
  }

  /**
   * Of consecutive spans that end in one interval of {@code resolutionNanos}, keeps the longest.
   */
  private static void keepLongest(List<Span> spans, Span span, long resolutionNanos) {
    if (spans.isEmpty()
        || spans.getLast().endNanos / resolutionNanos != span.endNanos / resolutionNanos) {
      spans.add(span);
    } else if (span.getMillis() > spans.getLast().getMillis()) {
      spans.set(spans.size() - 1, span);
    }
  }
}
