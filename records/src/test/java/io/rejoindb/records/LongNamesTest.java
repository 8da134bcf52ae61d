package io.rejoindb.records;

import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.consensus.model.DataEntry;
import io.rejoindb.consensus.model.GroupFormat;
import io.rejoindb.records.execution.session.ServingOptions;
import io.rejoindb.records.feed.ChangeDecoder;
import io.rejoindb.records.row.ChunkedValue;
import io.rejoindb.records.row.LongNames;
import io.rejoindb.records.row.RecordLimits;
import io.rejoindb.resp.Reply;
import io.rejoindb.store.RowFamily;
import java.io.IOException;
import java.util.List;
import java.util.Random;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Members and field names that are too long for a row's key behave as short ones do. */
class LongNamesTest {
  /** With one more letter, a name is the longest that is not long. */
  private static final String PREFIX = "~".repeat(LongNames.PREFIX_BYTES - 1);

  /** Sorts below every letter, so that it keeps the order of names. */
  private static final String PADDING = "!".repeat(ChunkedValue.CHUNK_BYTES);

  private static final Pattern NAME = Pattern.compile("<(\\w+)>");

  /** Each '@' is a name and each '#' a digit. The order of the replies after a '*' is undefined. */
  private static final List<String> TEMPLATES =
      """
      ZADD {t}z # @ # @ # @
      ZADD {t}lex 0 @ 0 @ 0 @
      ZINCRBY {t}z # @
      ZREM {t}z @ @
      ZREM {t}lex @
      ZMSCORE {t}z @ @
      ZRANK {t}z @ WITHSCORE
      ZRANGE {t}z 0 -1 WITHSCORES
      ZRANGEBYLEX {t}lex (@ [@
      ZREVRANGEBYLEX {t}lex (@ [@ LIMIT 0 2
      ZPOPMIN {t}z
      ZREMRANGEBYRANK {t}lex # #
      ZINTERSTORE {t}result 2 {t}z {t}s
      ZRANGESTORE {t}result {t}z # -1
      ZUNION 2 {t}result {t}s WITHSCORES
      *ZRANDMEMBER {t}z 100
      SADD {t}s @ @
      SMOVE {t}s {t}other @
      SMISMEMBER {t}s @ @
      *SPOP {t}other 100
      *SMEMBERS {t}s
      *SDIFF {t}s {t}other
      HSET {t}h @ # @ @
      HGETDEL {t}h FIELDS 1 @
      HMGET {t}h @ @
      HINCRBY {t}counters @ #
      *HGETALL {t}h
      *HVALS {t}counters
      COPY {t}z {t}copy REPLACE
      RENAME {t}copy {t}result
      """
          .lines()
          .toList();

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void commandsAndTheFeedAgreeWithShortNames(int seed) throws IOException {
    Random random = new Random(seed);
    MemoryGroup reference = new MemoryGroup(GroupFormat.LATEST);
    MemoryGroup group = new MemoryGroup(GroupFormat.LATEST);
    LogicalState replayed = new LogicalState();
    ChangeDecoder decoder = new ChangeDecoder();
    for (int round = 0; round < 300; round++) {
      List<String> commands =
          Stream.generate(() -> drawCommand(random)).limit(1 + random.nextInt(3)).toList();
      List<Reply> expected = execute(reference, commands, name -> name);
      List<Reply> replies = execute(group, commands, LongNamesTest::lengthenName);
      for (int index = 0; index < commands.size(); index++) {
        assertThat(formatReply(commands.get(index), replies.get(index)))
            .as(commands.get(index))
            .isEqualTo(formatReply(commands.get(index), expected.get(index)));
      }
      group.commitEntry();
      for (DataEntry entry : group.log) {
        decoder.decodeEntry(entry).transactions().forEach(replayed::applyTransaction);
      }
      group.log.clear();
      if (round % 20 == 19) {
        assertThat(replayed).isEqualTo(LogicalState.readFrom(group.openSnapshot()));
      }
    }
    group.call("DEL " + String.join(" ", replayed.keys().keySet()));
    assertThat(group.getRows(RowFamily.CHUNK.getRange()).size()).isZero();
  }

  @ParameterizedTest
  @CsvSource({
    "ZADD {t} 1 @, ZRANGE {t} 0 0, ZREM {t} @",
    "SADD {t} @, SRANDMEMBER {t} 1, SREM {t} @",
    "HSET {t} @ 1, HKEYS {t}, HDEL {t} @"
  })
  void nameOfTheLargestSizeSurvivesAMoveAndARestore(String add, String read, String remove) {
    SteppedCluster cluster = new SteppedCluster(2, 1, ServingOptions.DEFAULT_MAX_LOOP_WORK_BYTES);
    SteppedCluster.Group target = cluster.groups.get(1);
    String name = "n".repeat(RecordLimits.MAX_VALUE_BYTES);
    assertThat(cluster.groups.get(0).call(add.replace("@", name))).isEqualTo("1");

    cluster.groups.get(0).moveSlots(SteppedCluster.getSlotOfTag("t"), target);
    String script = "return\tredis.call('RESTORE',KEYS[1],0,redis.call('DUMP',KEYS[1]),'REPLACE')";
    assertThat(target.call("EVAL " + script + " 1 {t}")).isEqualTo("OK");

    assertThat(target.call(read).equals("[" + name + "]")).isTrue();
    assertThat(target.call(remove.replace("@", name))).isEqualTo("1");
    assertThat(target.call(add.replace("@", name + "n"))).contains("exceeds the limit of 8388608");
  }

  @Test
  void earlierFormatKeepsItsLimits() {
    MemoryGroup group = new MemoryGroup(GroupFormat.V6);

    assertThat(group.call("SADD s " + PREFIX + "a")).isEqualTo("1");
    assertThat(group.call("SADD s " + PREFIX + "aa")).contains("16384 bytes before group format 7");
    assertThat(group.call("HSET h " + "f".repeat(4097) + " v"))
        .contains("4096 bytes before group format 7");
  }

  private static String drawCommand(Random random) {
    String template = TEMPLATES.get(random.nextInt(TEMPLATES.size()));
    return Pattern.compile("[@#]")
        .matcher(template)
        .replaceAll(match ->
            match.group().equals("#")
                ? Integer.toString(random.nextInt(3))
                : "<" + Integer.toString(random.nextInt(27), 3) + ">");
  }

  private static String lengthenName(String name) {
    return PREFIX + name + (name.endsWith("22") ? PADDING : "");
  }

  private static List<Reply> execute(
      MemoryGroup group, List<String> commands, UnaryOperator<String> nameConverter) {
    return group.executeRequest(
        commands.stream()
            .map(command ->
                NAME.matcher(command.replace("*", ""))
                    .replaceAll(name -> nameConverter.apply(name.group(1))))
            .toList());
  }

  private static String formatReply(String command, Reply reply) {
    String text =
        TestConnection.format(reply)
            .replaceAll("~{%d}|!{%d}".formatted(PREFIX.length(), PADDING.length()), "");
    return command.startsWith("*")
        ? Stream.of(text.split("\\W")).sorted().toList().toString()
        : text;
  }
}
