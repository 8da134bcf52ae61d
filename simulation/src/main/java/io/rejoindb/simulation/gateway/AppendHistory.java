package io.rejoindb.simulation.gateway;

import io.rejoindb.simulation.kernel.EventLoop;
import io.rejoindb.simulation.kernel.Violation;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The operations on one string, to which each write appends a unique text. The final value then
 * shows which writes were applied, how often, and in which order.
 */
final class AppendHistory {
  private static final long NO_TIME = Long.MAX_VALUE;
  private static final int NO_POSITION = -1;

  /** A write of {@code text}, or a read. */
  final class Operation {
    private final int clientId;
    private final int index = operations.size();
    private final long startTime = loop.getTime();
    private final @Nullable String text;
    private long endTime = NO_TIME;
    private @Nullable String readValue;
    private long repliedLength = NO_POSITION;
    private boolean isRefused;
    private @Nullable Operation watchedRead;

    /** The length of the string after a write, or at a read. */
    private int position = NO_POSITION;

    private Operation(int clientId, @Nullable String text) {
      this.clientId = clientId;
      this.text = text;
    }

    void recordValue(String value) {
      endTime = loop.getTime();
      readValue = value;
    }

    void recordLength(long length) {
      endTime = loop.getTime();
      repliedLength = length;
    }

    void recordRefusal() {
      isRefused = true;
    }

    /** Makes this write depend on {@code read}, which followed a {@code WATCH}. */
    void setWatchedRead(Operation read) {
      watchedRead = read;
    }

    /** Returns the length of the string just before this operation. */
    private int getStartPosition() {
      return text == null ? position : position - text.length();
    }

    @Override
    public String toString() {
      return "%s %d of client %d on %s, at length %d"
          .formatted(text == null ? "read" : "write", index, clientId, key, position);
    }
  }

  private final String key;
  private final EventLoop loop;
  private final List<Operation> operations = new ArrayList<>();

  AppendHistory(String key, EventLoop loop) {
    this.key = key;
    this.loop = loop;
  }

  String getKey() {
    return key;
  }

  Operation addRead(int clientId) {
    operations.add(new Operation(clientId, null));
    return operations.getLast();
  }

  /** Returns a text that no other write has. */
  String createText(int paddingLength) {
    return "<" + operations.size() + ">" + ".".repeat(paddingLength);
  }

  Operation addWrite(int clientId, String text) {
    operations.add(new Operation(clientId, text));
    return operations.getLast();
  }

  void checkOperations(String finalValue) {
    operations.forEach(operation -> locateOperation(operation, finalValue));
    for (Operation later : operations) {
      if (later.position != NO_POSITION) {
        checkWatch(later);
        operations.subList(0, later.index).forEach(earlier -> checkOrder(earlier, later));
      }
    }
  }

  private static void locateOperation(Operation operation, String finalValue) {
    if (operation.readValue != null) {
      if (!finalValue.startsWith(operation.readValue)) {
        throw new Violation("GatewayIsLinearizable", operation + " saw writes that are lost");
      }
      operation.position = operation.readValue.length();
    } else if (operation.text != null) {
      int offset = finalValue.indexOf(operation.text);
      operation.position = offset < 0 ? NO_POSITION : offset + operation.text.length();
      if (offset != finalValue.lastIndexOf(operation.text)) {
        throw new Violation("GatewayWritesApplyOnce", operation + " was applied twice");
      }
      if (operation.isRefused && offset >= 0) {
        throw new Violation("GatewayRefusalsAreTrue", operation + " was refused, but applied");
      }
      if (operation.endTime != NO_TIME && operation.position != operation.repliedLength) {
        throw new Violation(
            "GatewayIsLinearizable", operation + " got the length " + operation.repliedLength);
      }
    }
  }

  private static void checkWatch(Operation write) {
    Operation read = write.watchedRead;
    if (read != null && read.position != NO_POSITION && read.position != write.getStartPosition()) {
      throw new Violation("GatewayWatchHolds", write + " was applied although it watched " + read);
    }
  }

  private static void checkOrder(Operation earlier, Operation later) {
    boolean isSameClient = earlier.clientId == later.clientId;
    if (earlier.position == NO_POSITION) {
      boolean isUnconditionalWrite = earlier.text != null && earlier.watchedRead == null;
      if (isSameClient && isUnconditionalWrite && later.text != null) {
        throw new Violation("GatewayLeavesNoHoles", later + " was applied without " + earlier);
      }
    } else if (earlier.position > later.getStartPosition()) {
      // A write with an unknown outcome may be applied after a later read.
      if (isSameClient && (earlier.endTime != NO_TIME || later.text != null)) {
        throw new Violation("GatewayKeepsOrder", later + " has overtaken " + earlier);
      }
      if (earlier.endTime < later.startTime) {
        throw new Violation("GatewayIsLinearizable", later + " misses " + earlier);
      }
    }
  }
}
