package io.rejoindb.backup.valkey;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rejoindb.backup.valkey.ClusterNodes.Primary;
import io.rejoindb.consensus.model.Address;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ValkeyProtocolTest {
  private static final String DELIMITER = "0123456789".repeat(4);
  private static final String SNAPSHOT = "VALKEY080" + "0123456789x".repeat(20_000);

  @ParameterizedTest
  @ValueSource(ints = {1, 39, 41, 1 << 20})
  void snapshotEndsAtItsLengthOrDelimiter(int readBytes) throws IOException {
    assertThat(copySnapshot("$" + SNAPSHOT.length() + "\r\n" + SNAPSHOT + "*1\r\n", readBytes))
        .isEqualTo(SNAPSHOT);
    assertThat(copySnapshot("\n\n$EOF:" + DELIMITER + "\r\n" + SNAPSHOT + DELIMITER, readBytes))
        .isEqualTo(SNAPSHOT);
  }

  @Test
  void incompleteOrRefusedSnapshotFails() {
    assertThatThrownBy(() -> copySnapshot("$EOF:" + DELIMITER + "\r\n" + SNAPSHOT, 100))
        .hasMessageContaining("within the snapshot");
    assertThatThrownBy(() -> copySnapshot("$10\r\nVALKEY080", 100))
        .hasMessageContaining("within the snapshot");
    assertThatThrownBy(() -> copySnapshot("-NOPERM no access\r\n", 100))
        .hasMessage("the server refused SYNC: NOPERM no access");
    assertThatThrownBy(() -> copySnapshot("HTTP/1.1 400 Bad Request\r\n", 100))
        .hasMessageContaining("not that of Valkey");
  }

  @ParameterizedTest
  @ValueSource(strings = {"-1", "0 0 1 -1", "7 8 0"})
  void waitsUntilTheRunningSnapshotHasEnded(String ages) throws IOException {
    String replies =
        Pattern.compile(" ")
            .splitAsStream(ages)
            .map("+rdb_current_bgsave_time_sec:%s\r\n"::formatted)
            .collect(Collectors.joining());
    ValkeyConnection connection =
        new ValkeyConnection(
            new ByteArrayInputStream((replies + "+next\r\n").getBytes(UTF_8)),
            OutputStream.nullOutputStream());

    connection.waitForRunningSnapshot(() -> {});

    assertThat(connection.callCommand("PING")).isEqualTo("next");
  }

  @Test
  void everySlotNeedsAnOwner() throws IOException {
    String nodes =
        """
        a1 :7000@17000 myself,master - 0 0 1 connected 0-99 101-8191
        a2 fd00::2:7001@17001,,shard-id=1 master - 0 0 2 connected 100
        a3 10.0.0.4:7003@17003 slave a2 0 0 2 connected
        """;
    String lastNode = "a4 10.0.0.3:7002@17002,third master - 0 0 3 connected 8192-16383\n";

    assertThat(ClusterNodes.parsePrimaries(nodes + lastNode, "first"))
        .extracting(Primary::address)
        .containsExactly(
            new Address("first", 7000), new Address("fd00::2", 7001), new Address("third", 7002));
    assertThatThrownBy(() -> ClusterNodes.parsePrimaries(nodes, "first"))
        .hasMessage("slot 8192 of the cluster has no owner");
  }

  @Test
  void urlHasAnAddressAndAUser() {
    assertThat(ValkeyUrl.parse(" REDISS://admin@[::1]/ "))
        .isEqualTo(new ValkeyUrl(new Address("::1", 6379), true, "admin"));
    assertThat(ValkeyUrl.parse("valkey://old_cache:7000"))
        .isEqualTo(new ValkeyUrl(new Address("old_cache", 7000), false, null));
  }

  @ParameterizedTest
  @CsvSource({
    "valkey://user:secret@host, --source-password-file",
    "valkey://:secret word@host, --source-password-file",
    "valkey://host/3, names a database",
    "valkey://host:70000, must be",
    "http://host, must be",
    "host:6379, must be"
  })
  void invalidUrlIsRefusedWithoutItsPassword(String text, String expectedMessage) {
    assertThatThrownBy(() -> ValkeyUrl.parse(text))
        .hasMessageContaining(expectedMessage)
        .hasMessageNotContaining("secret");
  }

  private static String copySnapshot(String reply, int readBytes) throws IOException {
    InputStream input =
        new ByteArrayInputStream(
            ("-ERR Unrecognized REPLCONF option\r\n+OK\r\n" + reply).getBytes(UTF_8)) {
          @Override
          public synchronized int read(byte[] buffer, int offset, int length) {
            return super.read(buffer, offset, Math.min(length, readBytes));
          }

          @Override
          public synchronized int available() {
            return 0;
          }
        };
    ByteArrayOutputStream target = new ByteArrayOutputStream();
    new ValkeyConnection(input, OutputStream.nullOutputStream()).copySnapshot(target, _ -> {});
    return target.toString(UTF_8);
  }
}
