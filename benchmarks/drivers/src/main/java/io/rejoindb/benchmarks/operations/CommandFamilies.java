package io.rejoindb.benchmarks.operations;

import static io.rejoindb.benchmarks.operations.OperationsCommand.createValue;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.rejoindb.client.Command;
import io.rejoindb.client.RejoinClient;
import io.rejoindb.resp.Reply;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import redis.clients.jedis.CommandArguments;
import redis.clients.jedis.UnifiedJedis;

/**
 * Commands of every family that takes a key, on a string of 100 bytes for each element, a hash with
 * a field for each, and a key for each. A call checks its reply's number, length or element count.
 */
final class CommandFamilies {
  static final int ELEMENT_BYTES = 100;
  private static final int MAX_PAGE_SIZE = 1_000;
  private static final int MAX_LCS_BYTES = 2_000;
  private static final long OK = "OK".length();

  private final RejoinClient client;
  private final UnifiedJedis jedis;
  private final int count;
  private final String partition;
  private final byte[] element = createValue(ELEMENT_BYTES);
  private final List<TimedOperation> operations = new ArrayList<>();

  private CommandFamilies(RejoinClient client, UnifiedJedis jedis, int elementCount) {
    this.client = client;
    this.jedis = jedis;
    count = elementCount;
    partition = "{elements-" + elementCount + "}";
  }

  /** Writes the inputs of {@code elementCount} elements, and returns the operations on them. */
  static List<TimedOperation> createAll(RejoinClient client, UnifiedJedis jedis, int elementCount) {
    var families = new CommandFamilies(client, jedis, elementCount);
    families.addStringCommands();
    families.addHashCommands();
    families.addMultiKeyCommands();
    return families.operations;
  }

  private void addStringCommands() {
    String key = partition + ":string";
    int length = count * ELEMENT_BYTES;
    byte[] value = createValue(length);
    executeWrite("SET", key, value);
    addWrite("SET", OK, key, value);
    addRead("GET", length, key);
    addRead("STRLEN", length, key);
    addRead("GETRANGE", 10, key, length / 2, length / 2 + 9);
    addWrite("SETRANGE", length, key, length / 2, "0123456789");
    addOperation("SETBIT", true, bit -> bit <= 1, key, length, 1);
    addOperation("GETBIT", false, bit -> bit <= 1, key, length);
    addOperation("APPEND", true, newLength -> newLength > length, key, "x");
    addOperation("GETSET", true, oldLength -> oldLength >= length, key, value);
    addWrite("GETEX", length, key, "EX", 3600);
    addWrite("SET IFEQ", OK, key, value, "IFEQ", value);
    addKeyCommands(key, "string");
    addOperation("INCR", true, sum -> sum > 0, key + ":counter");
    addOperation("INCRBYFLOAT", true, sumLength -> sumLength > 0, key + ":float", "0.1");
    int lcsLength = Math.min(count, MAX_LCS_BYTES);
    executeWrite("SET", key + ":lcs", createValue(lcsLength));
    addRead("LCS", lcsLength, key + ":lcs", key + ":lcs");
  }

  private void addHashCommands() {
    String key = partition + ":hash";
    List<?> fields = listElements(index -> "field" + index);
    List<?> fieldsAndValues = listElements(index -> List.of("field" + index, element));
    executeWrite("HSET", key, fieldsAndValues);
    addWrite("HSET all", 0, key, fieldsAndValues);
    addWrite("HSET one", 0, key, "field0", element);
    addRead("HGET", ELEMENT_BYTES, key, "field0");
    addRead("HMGET", count, key, fields);
    addRead("HGETALL", 2L * count, key);
    addRead("HKEYS", count, key);
    addRead("HLEN", count, key);
    addRead("HRANDFIELD", 10, key, -10);
    addOperation("HSCAN", false, size -> size > 1, key, 0, "COUNT", 100);
    addRead("RJ.GET", 1 + 2L * count, key);
    addKeyCommands(key, "hash");
    addWrite("HSET new", count, key, fieldsAndValues);
    setPreparation("DEL", key);
    addWrite("HDEL", count, key, fields);
    setPreparation("HSET", key, fieldsAndValues);
    addOperation("HINCRBY", true, sum -> sum > 0, key + ":counters", "count", 1);
  }

  private void addKeyCommands(String key, String type) {
    String copy = key + ":copy";
    addWrite("EXPIRE " + type, 1, key, 3600);
    addOperation("TTL " + type, false, seconds -> seconds > 0, key);
    addWrite("COPY " + type, 1, key, copy, "REPLACE");
    addWrite("RENAME " + type, OK, copy, key);
    setPreparation("COPY", key, copy);
    addWrite("DEL " + type, 1, copy);
    setPreparation("COPY", key, copy);
  }

  private void addMultiKeyCommands() {
    String prefix = partition + ":key:";
    List<?> keys = listElements(index -> prefix + index);
    List<?> keysAndValues = listElements(index -> List.of(prefix + index, element));
    addWrite("MSET", OK, keysAndValues);
    addRead("MGET", count, keys);
    addRead("EXISTS", count, keys);
    addRead("RJ.RANGE", 1 + 3L * Math.min(count, MAX_PAGE_SIZE), prefix, "LIMIT", MAX_PAGE_SIZE);
    addWrite(
        "RJ.TXN",
        1L + count,
        prefix,
        listElements(index -> List.of("IF", prefix + index, "EXISTS")),
        listElements(index -> List.of("DO", 3, "SET", prefix + index, element)));
    addWrite("DEL keys", count, keys);
    setPreparation("MSET", keysAndValues);
  }

  private List<?> listElements(IntFunction<?> createElement) {
    return IntStream.range(0, count).mapToObj(createElement).toList();
  }

  private void addRead(String name, long expectedSize, Object... arguments) {
    addOperation(name, false, size -> size == expectedSize, arguments);
  }

  private void addWrite(String name, long expectedSize, Object... arguments) {
    addOperation(name, true, size -> size == expectedSize, arguments);
  }

  /** The first word of {@code name} is the command. */
  private void addOperation(
      String name, boolean isWrite, LongPredicate isExpected, Object... arguments) {
    byte[][] words = encodeWords(name.split(" ", -1)[0], List.of(arguments));
    Command<Reply> command = isWrite ? Command.write(words) : Command.read(words);
    CommandArguments stockCommand =
        new CommandArguments(() -> words[0])
            .key(words[1])
            .addObjects((Object[]) Arrays.copyOfRange(words, 2, words.length));
    operations.add(
        new TimedOperation(
            name,
            () -> isExpected.test(computeSize(client.execute(command))),
            () -> isExpected.test(computeSize(jedis.executeCommand(stockCommand)))));
  }

  /** Has the write {@code words} precede each call of the last operation. */
  private void setPreparation(Object... words) {
    operations.add(operations.removeLast().withPreparation(() -> executeWrite(words)));
  }

  private void executeWrite(Object... words) {
    client.execute(Command.write(encodeWords(words)));
  }

  private static byte[][] encodeWords(Object... words) {
    return streamWords(List.of(words)).toArray(byte[][]::new);
  }

  private static Stream<byte[]> streamWords(Object word) {
    return switch (word) {
      case List<?> words -> words.stream().flatMap(CommandFamilies::streamWords);
      case byte[] bytes -> Stream.of(bytes);
      default -> Stream.of(word.toString().getBytes(UTF_8));
    };
  }

  /** Takes a reply of either client. */
  private static long computeSize(Object reply) {
    return switch (reply) {
      case Long number -> number;
      case Reply.Int number -> number.value();
      case byte[] bytes -> bytes.length;
      case Reply.Bulk bulk -> bulk.length();
      case Reply.SimpleString(String text) -> text.length();
      default -> countElements(reply);
    };
  }

  private static long countElements(@Nullable Object reply) {
    return switch (reply) {
      case List<?> elements -> elements.stream().mapToLong(CommandFamilies::countElements).sum();
      case Map.Entry<?, ?> entry -> 1 + countElements(entry.getValue());
      case Reply.Array(List<Reply> elements) -> countElements(elements);
      case Reply.Map(List<Reply> elements) -> countElements(elements);
      case null, default -> 1;
    };
  }
}
