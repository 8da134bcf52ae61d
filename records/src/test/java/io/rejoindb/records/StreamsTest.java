package io.rejoindb.records;

import static io.rejoindb.records.SchedulingTest.createCommands;
import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.resp.Reply;
import io.rejoindb.resp.RespEncoder;
import io.rejoindb.resp.RespVersion;
import io.rejoindb.store.RowFamily;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What streams promise beyond the replies that are compared with Valkey's. */
class StreamsTest {
  private final SteppedReplica replica = new SteppedReplica();

  @ParameterizedTest
  @ValueSource(
      strings = {
        "XADD {t}s MAXLEN ~ 100 * f v",
        "XRANGE {t}s - + COUNT 1",
        "XREADGROUP GROUP g c COUNT 1 STREAMS {t}s >",
        "XREADGROUP GROUP g c COUNT 1 STREAMS {t}s 0",
        "XACK {t}s g 1-4950",
        "XAUTOCLAIM {t}s g d 0 - COUNT 1",
        "XPENDING {t}s g"
      })
  void queueOperationOnANewLeaderScansNoRowsAndLogsFewBytes(String command) {
    addEntries(5_000);
    replica.call("XREADGROUP GROUP g c COUNT 4960 STREAMS {t}s >");
    assertThat(
            replica.call(
                "XACK {t}s g" + String.join("", createCommands(4_900, index -> " 1-" + index))))
        .isEqualTo("4900");
    assertThat(replica.call("XTRIM {t}s MINID 1-4900")).isEqualTo("4900");
    replica.restartSession();
    replica.missRate = 1;
    replica.countingStore.scannedFamilies.clear();
    int entryCount = replica.log.size();

    assertThat(replica.call(command)).isNotIn("nil", "[]", "0").doesNotStartWith("ERR");

    assertThat(replica.countingStore.scannedFamilies)
        .doesNotContain(RowFamily.FIELD.getPrefix(), RowFamily.RANK_NODE.getPrefix());
    assertThat(replica.log.subList(entryCount, replica.log.size()))
        .allSatisfy(entry -> assertThat(entry.payload().length).isLessThan(6 << 10));
  }

  @Test
  void idleTimesFollowTheAgreedClockAcrossLeaders() {
    addEntries(2);
    replica.call("XREADGROUP GROUP g c COUNT 1 STREAMS {t}s >");
    replica.advanceTime(Duration.ofSeconds(5));
    replica.call("XREADGROUP GROUP g c STREAMS {t}s >");
    replica.restartSession();

    assertThat(replica.call("XPENDING {t}s g IDLE 4000 - + 9")).isEqualTo("[[1-0 c 5000 1]]");
    assertThat(replica.call("XAUTOCLAIM {t}s g d 4000 - JUSTID")).isEqualTo("[0-0 [1-0] []]");
  }

  @Test
  void groupReadWithATokenReturnsAPartOfALargeBacklog() {
    addEntries(1_500);
    String command = "RJ.ONCE {t} %s XREADGROUP GROUP g c STREAMS {t}s >";
    assertThat(replica.call(command.formatted("first")))
        .contains("1-999 ")
        .doesNotContain("1-1000 ");
    for (int count = 0; count < 200; count++) {
      replica.call("XADD {t}s * f " + "v".repeat(120_000));
    }

    assertThat(replica.call(command.formatted("second")).length()).isBetween(8 << 20, 9 << 20);
  }

  @Test
  void approximateTrimStopsAtItsLimit() {
    addEntries(30);

    assertThat(replica.call("XTRIM {t}s MAXLEN ~ 5 LIMIT 10")).isEqualTo("10");
    assertThat(replica.call("XTRIM {t}s MAXLEN ~ 5")).isEqualTo("15");
  }

  @Test
  void retryOfATokenGetsTheSameBytesInBothProtocols() {
    addEntries(3);
    replica.start("XREADGROUP GROUP g c COUNT 2 STREAMS {t}s >", "XDEL {t}s 1-0");
    String command = "RJ.ONCE {t} token XREADGROUP GROUP g c STREAMS {t}s {t}s 0 >";
    Reply first = replica.start(command).calls.getFirst().request.getReply();
    replica.restartSession();
    Reply second = replica.start(command).calls.getFirst().request.getReply();

    assertThat(TestConnection.format(first)).contains("[1-0 nil]", "1-2");
    for (RespVersion version : RespVersion.values()) {
      assertThat(RespEncoder.encodeToBytes(second, version))
          .isEqualTo(RespEncoder.encodeToBytes(first, version));
    }
  }

  @Test
  void failedTransactionDeliversNothingAndExpiryLeavesNoRow() {
    addEntries(500);
    replica.call("PEXPIRE {t}s 5000");
    String version = replica.call("RJ.VERSION {t}s");

    assertThat(replica.call("RJ.TXN {t} DO 7 XREADGROUP GROUP g c STREAMS {t}s > DO 2 INCR {t}s"))
        .startsWith("TXNABORT");

    assertThat(replica.call("XPENDING {t}s g")).startsWith("[0 ");
    assertThat(replica.call("RJ.VERSION {t}s")).isEqualTo(version);
    replica.call("XREADGROUP GROUP g c STREAMS {t}s >");
    replica.advanceTime(Duration.ofSeconds(6));
    assertThat(List.of(RowFamily.RECORD, RowFamily.FIELD, RowFamily.RANK_NODE))
        .allSatisfy(family -> assertThat(replica.countRows(family)).isZero());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "1 1:f1:v",
        "01-0 1:f1:v",
        "1-0 1:f",
        "1-0 1:f9:v",
        "s 1-0",
        "g:g x",
        "c:9:g:c x",
        "o:1:g:1:c:a1 ",
        "o:1:g:1:c:b1a0 ",
        " v"
      })
  void loadRefusesAMalformedElement(String element) {
    assertThat(replica.call("RJ.LOAD s stream " + element)).startsWith("ERR");
    assertThat(replica.call("DBSIZE")).isEqualTo("0");
  }

  @Test
  void partlyLoadedStreamIsUsable() {
    replica.call("RJ.LOAD s stream 5-1 1:f1:v o:1:g:1:c:a5a1 x");

    assertThat(replica.call("XADD s 5-* f w")).isEqualTo("5-2");
    assertThat(replica.call("XGROUP CREATE s g 0")).isEqualTo("OK");
    assertThat(replica.call("XREADGROUP GROUP g c STREAMS s 0")).contains("5-1");
    assertThat(replica.call("XPENDING s g - + 9 c")).isEqualTo("[]");
  }

  @Test
  void groupReadWithATokenReturnsEntriesOfManyFields() {
    fillStream(1_000, " f v".repeat(100));

    assertThat(replica.call("RJ.ONCE {t} token XREADGROUP GROUP g c STREAMS {t}s >"))
        .contains("[1-0 [f v");
  }

  @Test
  void claimWithATokenReturnsLargeEntries() {
    fillStream(100, " f " + "v".repeat(250_000));
    IntStream.range(0, 5)
        .forEach(_ -> replica.call("XREADGROUP GROUP g c COUNT 20 STREAMS {t}s >"));

    assertThat(replica.call("RJ.ONCE {t} token XAUTOCLAIM {t}s g d 0 -")).contains("[1-0 [f v");
  }

  @Test
  void groupReadAndClaimEndAtTheSameNumberOfElementsWithAndWithoutAToken() {
    fillStream(2_000, " f v".repeat(100));

    assertThat(replica.call("RJ.ONCE {t} a XREADGROUP GROUP g c COUNT 2000 STREAMS {t}s >"))
        .contains("[1-1477 ")
        .doesNotContain("[1-1478 ");
    assertThat(replica.call("XREADGROUP GROUP g c COUNT 2000 STREAMS {t}s >")).contains("[1-1999 ");
    assertThat(replica.call("XAUTOCLAIM {t}s g d 0 - COUNT 2000")).startsWith("[1-1478 ");
  }

  private void fillStream(int entryCount, String fields) {
    replica.call("XGROUP CREATE {t}s g 0 MKSTREAM");
    IntStream.range(0, entryCount).forEach(index -> replica.call("XADD {t}s 1-" + index + fields));
  }

  private void addEntries(int count) {
    replica.call("XGROUP CREATE {t}s g 0 MKSTREAM");
    replica.call("RJ.TXN {t}" + " DO 5 XADD {t}s 1-* f v".repeat(count));
  }
}
