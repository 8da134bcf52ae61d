package io.rejoindb.client;

import io.rejoindb.resp.Reply;
import io.rejoindb.resp.RespProtocolException;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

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

  /** Converts the reply of {@code SET}, which is {@code OK} or nil. */
  static boolean isWritten(Reply reply) {
    if (isPresent(reply) && !reply.equals(Reply.OK)) {
      throw new RespProtocolException(
          "expected OK or nil, got " + reply.getClass().getSimpleName());
    }
    return isPresent(reply);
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
            elements.elements().stream().flatMap(Replies::flattenElement).toList())
        : new StoredRecord.HashRecord(key, toLong(version), toFields(value));
  }

  /** The entry of a stream becomes its id, its number of fields, and their names and values. */
  private static Stream<byte[]> flattenElement(Reply element) {
    if (!(element instanceof Reply.Array entry)) {
      return Stream.of(toBytes(element));
    }
    List<Reply> fields = toList(entry.elements().get(1));
    return Stream.concat(
            Stream.of(entry.elements().get(0), Reply.bulk(Integer.toString(fields.size() / 2))),
            fields.stream())
        .map(Replies::toBytes);
  }

  private static <R extends Reply> R cast(Reply reply, Class<R> type) {
    if (!type.isInstance(reply)) {
      throw new RespProtocolException(
          "expected " + type.getSimpleName() + ", got " + reply.getClass().getSimpleName());
    }
    return type.cast(reply);
  }
}
