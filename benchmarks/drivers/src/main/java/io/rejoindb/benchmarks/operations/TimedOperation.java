package io.rejoindb.benchmarks.operations;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.rejoindb.client.Command;
import io.rejoindb.client.Commands;
import io.rejoindb.client.Condition;
import io.rejoindb.client.Range;
import io.rejoindb.client.RejoinClient;
import io.rejoindb.client.Transaction;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import redis.clients.jedis.CommandArguments;
import redis.clients.jedis.UnifiedJedis;

/** One operation in both clients. Each call returns whether its answer was the expected one. */
record TimedOperation(
    String name, Runnable preparation, BooleanSupplier javaCall, BooleanSupplier stockCall) {
  private static final int PAGE_LIMIT = 10;
  private static final String FIELD = "body";

  TimedOperation(String name, BooleanSupplier javaCall, BooleanSupplier stockCall) {
    this(name, () -> {}, javaCall, stockCall);
  }

  /** Returns a copy in which {@code step} runs before each call, and is not timed. */
  TimedOperation withPreparation(Runnable step) {
    return new TimedOperation(name, step, javaCall, stockCall);
  }

  /**
   * Returns all operations. Every write precedes the reads that depend on it.
   *
   * @param partition the hash tag, whose rows have the prefix {@code partition + ":row:"}
   * @param expectedPageSize how many of the last rows fit in one page
   */
  static List<TimedOperation> createAll(
      RejoinClient client,
      UnifiedJedis jedis,
      String partition,
      byte[] value,
      int expectedPageSize) {
    String string = partition + ":string";
    String hash = partition + ":hash";
    String rows = partition + ":row:";
    Command<Boolean> set = Commands.set(string, value);
    Transaction transaction =
        new Transaction()
            .require(Condition.exists(string))
            .add(set)
            .add(Commands.incrementField(hash, "count", 1));
    Range page = Range.ofPrefix(rows).limit(PAGE_LIMIT).descending();
    return List.of(
        new TimedOperation(
            "SET",
            () -> client.execute(set.withoutToken()),
            () -> jedis.set(encode(string), value).equals("OK")),
        new TimedOperation(
            "RJ.ONCE SET",
            () -> client.execute(set),
            () ->
                send(
                            jedis,
                            StockCommand.ONCE,
                            string,
                            UUID.randomUUID().toString(),
                            "SET",
                            string,
                            value)
                        instanceof byte[] reply
                    && Arrays.equals(reply, encode("OK"))),
        new TimedOperation(
            "GET",
            () -> Arrays.equals(client.execute(Commands.get(string)).orElseThrow(), value),
            () -> Arrays.equals(jedis.get(encode(string)), value)),
        new TimedOperation(
            "RJ.GET",
            () ->
                Arrays.equals(
                    client.execute(Commands.getRecord(string)).orElseThrow().asString().value(),
                    value),
            () ->
                Arrays.equals(
                    (byte[]) getElement(send(jedis, StockCommand.GET, string), 1), value)),
        new TimedOperation(
            "HSET",
            () ->
                client.execute(Commands.setFields(hash, Map.of(FIELD, value)).withoutToken()) <= 1,
            () -> jedis.hset(encode(hash), encode(FIELD), value) <= 1),
        new TimedOperation(
            "HGET",
            () ->
                Arrays.equals(client.execute(Commands.getField(hash, FIELD)).orElseThrow(), value),
            () -> Arrays.equals(jedis.hget(encode(hash), encode(FIELD)), value)),
        new TimedOperation(
            "RJ.TXN",
            () -> client.execute(transaction.build().withoutToken()).isApplied(),
            () -> {
              Object[] words = {
                "IF", string, "EXISTS", "DO", 3, "SET", string, value, "DO", 4, "HINCRBY", hash,
                "count", 1
              };
              return getElement(send(jedis, StockCommand.TXN, string, words), 0).equals(1L);
            }),
        new TimedOperation(
            "RJ.RANGE",
            () -> client.execute(Commands.getRange(page)).records().size() == expectedPageSize,
            () ->
                getElement(send(jedis, StockCommand.RANGE, rows, "LIMIT", PAGE_LIMIT, "REVERSE"), 1)
                        instanceof List<?> records
                    && records.size() == expectedPageSize));
  }

  private static Object send(
      UnifiedJedis jedis, StockCommand command, String key, Object... words) {
    return jedis.executeCommand(new CommandArguments(command).key(key).addObjects(words));
  }

  private static Object getElement(Object array, int index) {
    return ((List<?>) array).get(index);
  }

  private static byte[] encode(String text) {
    return text.getBytes(UTF_8);
  }
}
