package io.rejoindb.testbed.load;

import io.rejoindb.resp.Reply;
import java.util.List;

/** Takes replies apart. Each method throws {@link InvalidReplyException} on another shape. */
final class Replies {
  private Replies() {}

  /** Returns the elements of an array, or the alternating keys and values of a map. */
  static List<Reply> getElements(Reply reply) {
    return switch (reply) {
      case Reply.Array array -> array.elements();
      case Reply.Map map -> map.keysAndValues();
      default -> throw new InvalidReplyException("expected an array");
    };
  }

  static List<Reply> getElements(Reply reply, int expectedCount) {
    List<Reply> elements = getElements(reply);
    if (elements.size() != expectedCount) {
      throw new InvalidReplyException(
          "expected %d elements, got %d".formatted(expectedCount, elements.size()));
    }
    return elements;
  }

  static Reply.Bulk getBulk(Reply reply) {
    if (reply instanceof Reply.Bulk bulk) {
      return bulk;
    }
    throw new InvalidReplyException("expected a bulk string");
  }

  /** Accepts an integer, or a bulk string that holds one. */
  static long getPositiveInteger(Reply reply) {
    try {
      long value =
          reply instanceof Reply.Int integer
              ? integer.value()
              : Long.parseLong(getBulk(reply).toText());
      if (value > 0) {
        return value;
      }
    } catch (NumberFormatException _) {
      // Reported below.
    }
    throw new InvalidReplyException("expected a positive integer");
  }
}
