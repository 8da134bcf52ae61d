package io.rejoindb.client;

import io.rejoindb.resp.Reply;
import io.rejoindb.resp.RespProtocolException;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Converts RESP2 replies. A reply of another type causes a {@link RespProtocolException}. */
final class Replies {
  private Replies() {}

  static long toLong(Reply reply) {
    return cast(reply, Reply.Int.class).value();
  }

  static boolean toBoolean(Reply reply) {
    return toLong(reply) != 0;
  }

  static boolean isPresent(Reply reply) {
    return !(reply instanceof Reply.Null);
  }

  static byte[] toBytes(Reply reply) {
    return cast(reply, Reply.Bulk.class).toBytes();
  }

  static Optional<byte[]> toOptionalBytes(Reply reply) {
    return isPresent(reply) ? Optional.of(toBytes(reply)) : Optional.empty();
  }

  static String toText(Reply reply) {
    return cast(reply, Reply.Bulk.class).toText();
  }

  static List<Reply> toList(Reply reply) {
    return cast(reply, Reply.Array.class).elements();
  }

  static Map<String, byte[]> toFields(Reply reply) {
    List<Reply> elements = toList(reply);
    Map<String, byte[]> fields = new LinkedHashMap<>();
    for (int index = 0; index < elements.size(); index += 2) {
      fields.put(toText(elements.get(index)), toBytes(elements.get(index + 1)));
    }
    return Collections.unmodifiableMap(fields);
  }

  static StoredRecord toRecord(String key, Reply version, Reply value) {
    if (value instanceof Reply.Bulk string) {
      return new StoredRecord.StringRecord(key, toLong(version), string.toBytes());
    }
    List<Reply> parts = toList(value);
    return parts.size() == 2 && parts.get(1) instanceof Reply.Array elements
        ? new StoredRecord.CollectionRecord(
            key,
            toLong(version),
            toText(parts.get(0)),
            elements.elements().stream().map(Replies::toBytes).toList())
        : new StoredRecord.HashRecord(key, toLong(version), toFields(value));
  }

  private static <R extends Reply> R cast(Reply reply, Class<R> type) {
    if (!type.isInstance(reply)) {
      throw new RespProtocolException(
          "expected " + type.getSimpleName() + ", got " + reply.getClass().getSimpleName());
    }
    return type.cast(reply);
  }
}
