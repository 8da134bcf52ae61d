package io.rejoindb.records;

import static io.rejoindb.records.TestConnection.splitWords;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.consensus.model.GroupFormat;
import io.rejoindb.records.rdb.Crc64;
import io.rejoindb.resp.Reply;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Exchanges values in every encoding with a real Valkey, and restores damaged ones. */
class DumpRestoreTest {
  private static final String NUMBERS =
      " 0 1 -1 127 128 -4096 4096 40000 -9000000 3000000000 -9223372036854775808 007";
  private static final String TEXTS =
      createTexts(63, 64, 122, 123, 4095, 4096, 16_377, 16_378, 16_379);
  private static final String MANY =
      IntStream.range(0, 600)
          .mapToObj(index -> " " + index + ".5 m" + index)
          .collect(Collectors.joining());
  private static final Map<String, String> LISTINGS =
      Map.of(
          "string",
          "GET k",
          "hash",
          "HGETALL k",
          "set",
          "SMEMBERS k",
          "zset",
          "ZRANGE k 0 -1 WITHSCORES",
          "list",
          "LRANGE k 0 -1",
          "stream",
          "XINFO STREAM k FULL COUNT 0");

  /** Each is a series of commands that builds the key {@code k}. */
  private static final List<String> VALUES =
      List.of(
          "SET k ",
          "SET k -40000",
          "SET k " + "compressible".repeat(20_000),
          "HSET k" + NUMBERS,
          "HSET k" + MANY,
          "SADD k 1 -3 70000",
          "SADD k a" + NUMBERS,
          "SADD k" + MANY,
          "ZADD k 1 a 1.5e300 b -inf c 0.1 7",
          "ZADD k inf z" + MANY,
          "RPUSH k" + NUMBERS + TEXTS + MANY + MANY,
          "XGROUP CREATE k g 0 MKSTREAM",
          "XADD k * a 1;".repeat(250)
              + "XADD k *"
              + NUMBERS
              + TEXTS
              + " last;XTRIM k MAXLEN 240;XGROUP CREATE k g 0;XGROUP CREATE k h $;"
              + "XREADGROUP GROUP g a COUNT 3 STREAMS k >;XREADGROUP GROUP g b COUNT 130 STREAMS k >;XGROUP CREATECONSUMER k g c",
          "XADD k 1-5 a 1;XADD k 2-0 b 2;XADD k 18446744073709551615-0 a 3;XDEL k 1-5");

  @TempDir Path directory;
  private final MemoryGroup group = new MemoryGroup(GroupFormat.LATEST);

  @Test
  void valuesKeepTheirContentInBothDirections() throws IOException {
    try (ValkeyServer valkey = ValkeyServer.start(directory)) {
      for (String commands : VALUES) {
        byte[] payload = createPayload(valkey, commands);
        String listing = LISTINGS.get(TestConnection.format(valkey.execute(splitWords("TYPE k"))));
        List<String> expected = normalizeReply(valkey.execute(splitWords(listing)));

        assertThat(executeCommand(createRestore(payload))).isEqualTo(Reply.OK);
        assertThat(normalizeReply(executeCommand(splitWords(listing)))).isEqualTo(expected);

        byte[] ownPayload = ((Reply.Bulk) executeCommand(splitWords("DUMP k"))).toBytes();
        assertThat(valkey.execute(createRestore(ownPayload))).isEqualTo(Reply.OK);
        assertThat(normalizeReply(valkey.execute(splitWords(listing)))).isEqualTo(expected);
      }
    }
  }

  /** Each line of the file is Redis 6.2.6's {@code DUMP} after the command of the same index. */
  @Test
  void ziplistsKeepTheirContent() throws IOException {
    String elements = NUMBERS + createTexts(63, 64, 254, 16_383, 16_384) + " 12";
    List<String> commands =
        List.of(
            "HSET k" + elements,
            "ZADD k 1 a 1.5e300 b -inf c 0.1 7 -300 -9000000",
            "RPUSH k" + elements);
    List<String> payloads =
        Files.readAllLines(Path.of("src/test/resources/redis-6.2-ziplists.base64"));
    for (int index = 0; index < commands.size(); index++) {
      group.call("DEL k");
      group.call(commands.get(index));
      byte[][] listing = splitWords(LISTINGS.get(group.call("TYPE k")));
      List<String> expected = normalizeReply(executeCommand(listing));
      group.call("DEL k");

      byte[] payload = Base64.getDecoder().decode(payloads.get(index));
      assertThat(executeCommand(createRestore(payload))).isEqualTo(Reply.OK);
      assertThat(normalizeReply(executeCommand(listing))).isEqualTo(expected);
    }
  }

  /** Redis 7.2 expects the size 16,383 behind an element in three bytes, and Valkey 9 in two. */
  @Test
  @ExpectedToFail(
      value = "The payload has the encoding of Valkey 9",
      withExceptions = AssertionError.class)
  void streamFieldOf16378BytesHasTheEncodingOfRedis72() {
    group.call("XADD k 1-1" + createTexts(16_378) + " v");

    byte[] payload = ((Reply.Bulk) executeCommand(splitWords("DUMP k"))).toBytes();

    int sizeOffset = new String(payload, ISO_8859_1).indexOf("x".repeat(16_378)) + 16_378;
    assertThat(HexFormat.of().formatHex(payload, sizeOffset, sizeOffset + 3)).isEqualTo("00ffff");
  }

  @Test
  void damagedPayloadWithAValidChecksumIsRefusedOrGivesAReadableValue() throws IOException {
    Random random = new Random(1);
    int refusalCount = 0;
    try (ValkeyServer valkey = ValkeyServer.start(directory)) {
      for (String commands : VALUES) {
        byte[] original = createPayload(valkey, commands);
        for (int count = 0; count < 100; count++) {
          byte[] payload = original.clone();
          int checksumOffset = payload.length - Long.BYTES;
          payload[random.nextInt(checksumOffset - Short.BYTES)] = (byte) random.nextInt();
          ByteBuffer.wrap(payload)
              .order(ByteOrder.LITTLE_ENDIAN)
              .putLong(checksumOffset, Crc64.updateChecksum(0, payload, checksumOffset));
          group.call("SET k earlier");
          if (executeCommand(createRestore(payload)).equals(Reply.OK)) {
            assertThat(executeCommand(splitWords("DUMP k"))).isInstanceOf(Reply.Bulk.class);
          } else {
            refusalCount++;
            assertThat(executeCommand(splitWords("GET k"))).isEqualTo(Reply.bulk("earlier"));
          }
        }
      }
    }
    assertThat(refusalCount).isPositive();
  }

  private static String createTexts(int... lengths) {
    return IntStream.of(lengths)
        .mapToObj(length -> " " + "x".repeat(length))
        .collect(Collectors.joining());
  }

  private static byte[] createPayload(ValkeyServer valkey, String commands) throws IOException {
    for (String command :
        ("CONFIG SET sanitize-dump-payload yes;DEL k;" + commands).split(";", -1)) {
      assertThat(valkey.execute(splitWords(command))).isNotInstanceOf(Reply.SimpleError.class);
    }
    return ((Reply.Bulk) valkey.execute(splitWords("DUMP k"))).toBytes();
  }

  private static byte[][] createRestore(byte[] payload) {
    byte[][] words = splitWords("RESTORE k 0 payload REPLACE");
    words[3] = payload;
    return words;
  }

  private Reply executeCommand(byte[][] words) {
    group.keyspace.beginRequest(null);
    return MemoryGroup.executeCommand(group.keyspace, words);
  }

  /** Sorts what has no defined order, and hides the internals of a stream. */
  private static List<String> normalizeReply(Reply reply) {
    return switch (TestConnection.convertToResp3(reply)) {
      case Reply.Set(List<Reply> members) ->
          members.stream().map(TestConnection::format).sorted().toList();
      case Reply.Map(List<Reply> fields) ->
          IntStream.range(0, fields.size() / 2)
              .mapToObj(index ->
                  TestConnection.format(Reply.array(fields.subList(2 * index, 2 * index + 2))))
              .filter(field -> !field.startsWith("[radix"))
              .sorted()
              .toList();
      case Reply other -> List.of(TestConnection.format(other));
    };
  }
}
