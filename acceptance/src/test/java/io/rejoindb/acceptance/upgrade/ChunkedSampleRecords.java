package io.rejoindb.acceptance.upgrade;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.client.Commands;
import io.rejoindb.client.RejoinClient;
import java.util.Map;

/** The records that format version 2 added. Checked-in volumes hold these exact values. */
record ChunkedSampleRecords(RejoinClient client, String tag) {
  private static final byte[] VALUE = "0123456789".repeat(30_000).getBytes(UTF_8);
  private static final Map<String, byte[]> FIELDS = Map.of("chunked", VALUE, "empty", new byte[0]);

  void writeAll() {
    client.execute(Commands.set(getKey("string"), VALUE));
    client.execute(Commands.setFields(getKey("hash"), FIELDS));
  }

  void assertIntact() {
    assertThat(client.execute(Commands.get(getKey("string"))).orElseThrow()).isEqualTo(VALUE);
    assertThat(client.execute(Commands.getFields(getKey("hash"))))
        .containsExactlyInAnyOrderEntriesOf(FIELDS);
  }

  private String getKey(String name) {
    return "{chunked-" + tag + "}:" + name;
  }
}
