package io.rejoindb.simulation.gateway;

import io.rejoindb.resp.Reply;
import java.util.List;

/** A way to pass numbers to blocked clients. */
enum QueueKind {
  LIST("RPUSH key number", "BLPOP key seconds"),
  SORTED_SET("ZADD key number number", "BZPOPMIN key seconds"),
  GROUP(
      "XADD key number-1 field number",
      "XREADGROUP GROUP group consumer COUNT 1 BLOCK millis STREAMS key >"),
  /** Every reader gets every number. */
  STREAM("XADD key number-1 field number", "XREAD COUNT 1 BLOCK millis STREAMS key number-1");

  private final String pushTemplate;
  private final String popTemplate;

  QueueKind(String pushTemplate, String popTemplate) {
    this.pushTemplate = pushTemplate;
    this.popTemplate = popTemplate;
  }

  String[] createPush(String key, int number) {
    return expandTemplate(pushTemplate, key, number, 0);
  }

  /** {@code lastNumber} is the last one that the client has got. */
  String[] createPop(String key, int lastNumber, int timeoutMillis) {
    return expandTemplate(popTemplate, key, lastNumber, timeoutMillis);
  }

  /** Returns the number in the reply to a pop, which in every form is its last element. */
  static int parseNumber(Reply reply) {
    return switch (reply) {
      case Reply.Array(List<Reply> elements) -> parseNumber(elements.getLast());
      case Reply.Map(List<Reply> elements) -> parseNumber(elements.getLast());
      case Reply.Float64(double score) -> (int) score;
      default -> Integer.parseInt(((Reply.Bulk) reply).toText());
    };
  }

  private static String[] expandTemplate(
      String template, String key, int number, int timeoutMillis) {
    return template
        .replace("number", Integer.toString(number))
        .replace("seconds", Double.toString(timeoutMillis / 1000.0))
        .replace("millis", Integer.toString(timeoutMillis))
        .replace("key", key)
        .split(" ", -1);
  }
}
