package io.rejoindb.acceptance.upgrade;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.client.Command;
import io.rejoindb.client.Commands;
import io.rejoindb.client.Range;
import io.rejoindb.client.RejoinClient;
import io.rejoindb.resp.Reply;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** One record of each stored type under {@code tag}. Checked-in volumes hold these exact values. */
record SampleRecords(RejoinClient client, String tag) {
  private static final String BINARY_VALUE = "\0\r\n\u00ff";
  private static final String BLOB_VALUE = "0123456789".repeat(2_000);
  private static final int LARGE_HASH_FIELD_COUNT = 200;
  private static final long EXPIRY_TIME_MILLIS = 32_503_680_000_000L;

  void writeAll() {
    write("SET", "string", "text");
    write("SET", "binary", BINARY_VALUE);
    write("SET", "empty", "");
    write("SET", "blob", BLOB_VALUE);
    write("SET", "expiring", "text", "PXAT", String.valueOf(EXPIRY_TIME_MILLIS));
    write("SET", "expired", "text", "PX", "1");
    write("HSET", "small-hash", "state", "packed", "weight", "7");
    for (String name : List.of("large-hash", "deleted-hash")) {
      client.execute(Commands.setTextFields(getKey(name), createLargeHash()));
    }
    write("SET", "deleted", "text");
    write("DEL", "deleted", getKey("deleted-hash"));
    write("SET", "version", Long.toString(client.execute(Commands.getVersion(getKey("string")))));
    incrementWithBothTokenKinds();
  }

  void assertValuesIntact() {
    assertThat(readValue("string")).isEqualTo("text");
    assertThat(readValue("binary")).isEqualTo(BINARY_VALUE);
    assertThat(readValue("empty")).isEmpty();
    assertThat(readValue("blob")).isEqualTo(BLOB_VALUE);
    assertThat(client.execute(Command.read(encodeCommand("PEXPIRETIME", "expiring"))))
        .isEqualTo(Reply.integer(EXPIRY_TIME_MILLIS));
    assertThat(readFields("small-hash")).isEqualTo(Map.of("state", "packed", "weight", "7"));
    assertThat(readFields("large-hash")).isEqualTo(createLargeHash());
  }

  void assertIntact() {
    assertValuesIntact();
    assertThat(client.execute(Commands.getVersion(getKey("string"))))
        .hasToString(readValue("version"));
    incrementWithBothTokenKinds();
    assertThat(readValue("counter")).isEqualTo("2");
    assertThat(
            client
                .streamRange(Range.ofPrefix(getKey("")))
                .map(record -> record.key().substring(getKey("").length())))
        .containsExactly(
            "binary",
            "blob",
            "counter",
            "empty",
            "expiring",
            "large-hash",
            "small-hash",
            "string",
            "version");
  }

  /**
   * A repeated call gets the remembered replies. Plain and sequenced tokens are stored differently.
   */
  private void incrementWithBothTokenKinds() {
    byte[] sequencedToken = ByteBuffer.allocate(25).put((byte) 1).putInt(tag.hashCode()).array();
    Command<Long> increment = Commands.increment(getKey("counter"), 1);
    assertThat(client.execute(increment.withToken("token of " + tag))).isEqualTo(1);
    assertThat(client.execute(increment.withToken(sequencedToken))).isEqualTo(2);
  }

  private static Map<String, String> createLargeHash() {
    return IntStream.range(0, LARGE_HASH_FIELD_COUNT)
        .boxed()
        .collect(Collectors.toMap(index -> "field " + index, index -> "value " + index));
  }

  private void write(String command, String name, String... arguments) {
    assertThat(client.execute(Command.write(encodeCommand(command, name, arguments))))
        .isNotInstanceOf(Reply.SimpleError.class);
  }

  private String readValue(String name) {
    return new String(client.execute(Commands.get(getKey(name))).orElseThrow(), UTF_8);
  }

  private Map<String, String> readFields(String name) {
    return client.execute(Commands.getFields(getKey(name))).entrySet().stream()
        .collect(Collectors.toMap(Map.Entry::getKey, field -> new String(field.getValue(), UTF_8)));
  }

  private byte[][] encodeCommand(String command, String name, String... arguments) {
    return Stream.concat(Stream.of(command, getKey(name)), Stream.of(arguments))
        .map(word -> word.getBytes(UTF_8))
        .toArray(byte[][]::new);
  }

  private String getKey(String name) {
    return "{" + tag + "}:" + name;
  }
}
