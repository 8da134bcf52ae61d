package io.rejoindb.client;

import static io.rejoindb.client.Arguments.encode;

import io.rejoindb.resp.Reply;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;

/**
 * Typed commands. Keys, field names and text values are encoded as UTF-8. For other commands, or
 * binary keys, use {@link Command#read} and {@link Command#write}.
 */
public final class Commands {
  private Commands() {}

  /** Reads a record of either type with its version. */
  public static Command<Optional<StoredRecord>> getRecord(String key) {
    return read(reply -> toOptionalRecord(key, reply), new Arguments("RJ.GET", key));
  }

  /** Reads the version of a record, which is 0 if it does not exist. */
  public static Command<Long> getVersion(String key) {
    return read(Replies::toLong, new Arguments("RJ.VERSION", key));
  }

  /** Reads a string record. */
  public static Command<Optional<byte[]>> get(String key) {
    return read(Replies::toOptionalBytes, new Arguments("GET", key));
  }

  /** Writes a string record and clears its expiry. The result is always true. */
  public static Command<Boolean> set(String key, byte[] value) {
    return write(Replies::isWritten, new Arguments("SET", key).add(value));
  }

  /** Like {@link #set(String, byte[])}, for text. */
  public static Command<Boolean> set(String key, String value) {
    return set(key, encode(value));
  }

  /** Writes a string record that expires after {@code timeToLive}. The result is always true. */
  public static Command<Boolean> set(String key, byte[] value, Duration timeToLive) {
    return write(
        Replies::isWritten,
        new Arguments("SET", key).add(value).add("PX").add(roundUpToMillis(timeToLive)));
  }

  /** Writes a string record if the key does not exist. The result is whether it was written. */
  public static Command<Boolean> setIfAbsent(String key, byte[] value) {
    return write(Replies::isWritten, new Arguments("SET", key).add(value).add("NX"));
  }

  /** Writes a string record if it equals {@code expected}. The result is whether it was written. */
  public static Command<Boolean> compareAndSet(String key, byte[] expected, byte[] value) {
    return write(
        Replies::isWritten, new Arguments("SET", key).add(value).add("IFEQ").add(expected));
  }

  /** Adds {@code delta} to a counter, which starts at 0. The result is the new value. */
  public static Command<Long> increment(String key, long delta) {
    return write(Replies::toLong, new Arguments("INCRBY", key).add(delta));
  }

  /** Reads one field of a hash record. */
  public static Command<Optional<byte[]>> getField(String key, String field) {
    return read(Replies::toOptionalBytes, new Arguments("HGET", key, field));
  }

  /** Reads all fields of a hash record. The result is empty if the key does not exist. */
  public static Command<Map<String, byte[]>> getFields(String key) {
    return read(Replies::toFields, new Arguments("HGETALL", key));
  }

  /** Writes fields of a hash record and keeps its others. The result counts the new fields. */
  public static Command<Long> setFields(String key, Map<String, byte[]> fields) {
    return setSortedFields(key, fields, value -> value);
  }

  /** Like {@link #setFields}, for text values. */
  public static Command<Long> setTextFields(String key, Map<String, String> fields) {
    return setSortedFields(key, fields, Arguments::encode);
  }

  /** A repeat with a token needs equal arguments, but equal maps iterate in different orders. */
  private static <V> Command<Long> setSortedFields(
      String key, Map<String, V> fields, Function<V, byte[]> valueEncoder) {
    Arguments arguments = new Arguments("HSET", key);
    new TreeMap<>(fields)
        .forEach((field, value) -> arguments.add(field).add(valueEncoder.apply(value)));
    return write(Replies::toLong, arguments);
  }

  /** Adds {@code delta} to a field, which starts at 0. The result is the new value. */
  public static Command<Long> incrementField(String key, String field, long delta) {
    return write(Replies::toLong, new Arguments("HINCRBY", key, field).add(delta));
  }

  /** Deletes fields of a hash record. The result counts those that existed. */
  public static Command<Long> deleteFields(String key, String... fields) {
    return write(Replies::toLong, new Arguments("HDEL", key).addAll(fields));
  }

  /** Reads whether a record exists. */
  public static Command<Boolean> exists(String key) {
    return read(Replies::toBoolean, new Arguments("EXISTS", key));
  }

  /** Deletes a record. The result is whether it existed. */
  public static Command<Boolean> delete(String key) {
    return write(Replies::toBoolean, new Arguments("DEL", key));
  }

  /** Makes a record expire after {@code timeToLive}. The result is whether it exists. */
  public static Command<Boolean> expire(String key, Duration timeToLive) {
    return write(
        Replies::toBoolean, new Arguments("PEXPIRE", key).add(roundUpToMillis(timeToLive)));
  }

  /** Clears a record's expiry. The result is whether it had one. */
  public static Command<Boolean> persist(String key) {
    return write(Replies::toBoolean, new Arguments("PERSIST", key));
  }

  /** Reads the time until a record expires. Empty if it does not exist or has no expiry. */
  public static Command<Optional<Duration>> getTimeToLive(String key) {
    return read(
        reply -> Optional.of(Replies.toLong(reply)).filter(ms -> ms >= 0).map(Duration::ofMillis),
        new Arguments("PTTL", key));
  }

  /** Reads one page of a partition, from one consistent state. */
  public static Command<RangePage> getRange(Range range) {
    Command<RangePage> command = read(reply -> RangePage.parse(range, reply), range.toArguments());
    return range.isLong() ? command.withLargeReply() : command;
  }

  /** Truncation would end {@code timeToLive} early, and one below 1 ms at once. */
  private static long roundUpToMillis(Duration timeToLive) {
    return timeToLive.plusMillis(1).minusNanos(1).toMillis();
  }

  private static Optional<StoredRecord> toOptionalRecord(String key, Reply reply) {
    if (!Replies.isPresent(reply)) {
      return Optional.empty();
    }
    List<Reply> fields = Replies.toList(reply);
    return Optional.of(Replies.toRecord(key, fields.get(0), fields.get(1)));
  }

  private static <T> Command<T> read(Function<Reply, T> decoder, Arguments arguments) {
    return Command.create(Command.Kind.READ, decoder, arguments.toArray());
  }

  private static <T> Command<T> write(Function<Reply, T> decoder, Arguments arguments) {
    return Command.create(Command.Kind.EXACTLY_ONCE_WRITE, decoder, arguments.toArray());
  }
}
