package io.rejoindb.frontend.diagnostics;

import io.rejoindb.records.request.Request;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** The estimated traffic of each slot since the process started. Thread-safe. */
public final class SlotStatistics {

  /** The type byte, a two-digit length and two line ends. */
  private static final int ARGUMENT_FRAMING_BYTES = 7;

  private static final Traffic NO_TRAFFIC = new Traffic(0, 0, 0);

  /** The totals of one slot. */
  public record Traffic(long requestCount, long writeCount, long inputBytes) {

    Traffic addTraffic(Traffic other) {
      return new Traffic(
          requestCount + other.requestCount,
          writeCount + other.writeCount,
          inputBytes + other.inputBytes);
    }
  }

  private final Map<Integer, Traffic> trafficBySlot = new ConcurrentHashMap<>();

  public void addSample(Request request, int weight) {
    long inputBytes = 0;
    for (byte[][] arguments : request.listArguments()) {
      for (byte[] argument : arguments) {
        inputBytes += (long) ARGUMENT_FRAMING_BYTES + argument.length;
      }
    }
    trafficBySlot.merge(
        request.getSlot(),
        new Traffic(weight, request.isWrite() ? weight : 0, weight * inputBytes),
        Traffic::addTraffic);
  }

  public Traffic getTraffic(int slot) {
    return trafficBySlot.getOrDefault(slot, NO_TRAFFIC);
  }
}
