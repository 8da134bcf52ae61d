package io.rejoindb.records;

import static io.rejoindb.records.TestConnection.format;
import static io.rejoindb.records.TestConnection.getElements;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.consensus.model.GroupFormat;
import io.rejoindb.resp.Reply;
import io.rejoindb.resp.StagingKeys;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class ScanTest extends ServingFixture {
  /** The pages are executed in parallel, in several turns, and one of them needs a log entry. */
  @Test
  void pipelinedPagesAreAllRightThoughOneMeetsAnExpiredKey() {
    String padding = "x".repeat(40_000);
    callAll(300, index -> "SET {t}%03d %s".formatted(index, padding));
    client.call("PEXPIRE {t}150 3600000");
    leader.timeMillis.addAndGet(7_200_000);

    List<String> pages =
        callAll(298, index -> "RJ.RANGE {t} LIMIT 1 AFTER {t}%03d".formatted(index));

    for (int index = 0; index < pages.size(); index++) {
      int expectedNumber = index == 149 ? 151 : index + 1;
      assertThat(pages.get(index)).startsWith("[{t}%03d [[".formatted(expectedNumber));
    }
  }

  @Test
  @ExpectedToFail(
      value = "The temporary keys of an import are ordinary records until they expire",
      withExceptions = AssertionError.class)
  void temporaryKeyOfAnInterruptedImportIsNeitherListedNorCounted() {
    client.call("HSET " + new String(StagingKeys.createKey(0), US_ASCII) + " field value");

    assertThat(List.of(client.call("SCAN 0"), client.call("DBSIZE")))
        .containsExactly("[0 []]", "0");
  }

  @Test
  void scanReturnsEveryKeyOnceThroughFailovers() {
    List<String> keys =
        IntStream.range(0, 1500).mapToObj(index -> (index % 2 == 0 ? "{t}" : "") + index).toList();
    callAll(keys.size(), index -> "SET " + keys.get(index) + " v");
    assertThat(scanWithFailovers("SCAN %s COUNT 50")).containsExactlyInAnyOrderElementsOf(keys);
    assertThat(scanWithFailovers("SCAN %s MATCH {t}1?"))
        .containsExactly("{t}10", "{t}12", "{t}14", "{t}16", "{t}18");
  }

  @Test
  void pageEndsAmongExpiredKeysAndTheScanStillFindsEveryLiveKey() {
    MemoryGroup group = new MemoryGroup(GroupFormat.LATEST);
    group.executeRequest(
        IntStream.range(0, 2500).mapToObj("SET {t}%04d v PX 1"::formatted).toList());
    group.call("MSET {t}1500 v {t}z v");
    group.advanceTime(1);

    List<String> pages = new ArrayList<>();
    String cursor = "0";
    do {
      List<Reply> page = getElements(group.executeRequest(List.of("SCAN " + cursor)).getFirst());
      cursor = format(page.getFirst());
      pages.add(format(page.getLast()));
    } while (!cursor.equals("0"));
    assertThat(pages).containsExactly("[]", "[{t}1500]", "[{t}z]");
  }

  @Test
  void randomKeyEndsItsScanAmongExpiredKeysOnceItHasALiveKey() {
    MemoryGroup group = new MemoryGroup(GroupFormat.LATEST);
    group.executeRequest(
        IntStream.range(0, 300).mapToObj("SET {t}%03d v PX 1"::formatted).toList());
    group.call("MSET {t}100 v {t}z v");
    group.advanceTime(1);

    for (int count = 0; count < 30; count++) {
      assertThat(format(group.executeRequest(List.of("RANDOMKEY")).getFirst())).isEqualTo("{t}100");
    }
  }

  @Test
  void hscanReturnsEveryFieldOnceThroughFailovers() {
    List<String> fields = IntStream.range(0, 1000).mapToObj(index -> "f" + index).toList();
    callAll(fields.size(), index -> "HSET h " + fields.get(index) + " v");
    assertThat(scanWithFailovers("HSCAN h %s COUNT 50 NOVALUES"))
        .containsExactlyInAnyOrderElementsOf(fields);
  }

  /** All replicas of a test share one table of recent cursors, so this pushes a cursor out. */
  @Test
  void cursorInsideASlotWorksWithoutTheTableOfRecentCursors() {
    callAll(1200, index -> "SET {t}%04d v".formatted(index));
    String cursor = format(readPage("SCAN 0 COUNT 1").getFirst());
    String expectedPage = client.call("SCAN " + cursor);
    Runnable evictCursor = () -> callAll(1100, index -> "SCAN 0 COUNT " + (index + 30));
    evictCursor.run();
    assertThat(client.call("SCAN " + cursor)).isEqualTo(expectedPage).contains("[{t}0017 ");

    client.call("DEL {t}0017");
    assertThat(client.call("SCAN " + cursor)).contains("[{t}0000 ");
  }

  @Test
  void concurrentScansOverKeysWithOneFingerprintReturnEveryKey() {
    addKeysWithOneFingerprint("{s}");
    String cursor = format(readPage("SCAN 0 COUNT 1").getFirst());

    String otherCursor = format(readPage("SCAN 0 COUNT 3").getFirst());

    assertThat(client.call("SCAN " + cursor)).contains("{s}apxsbsjkduly", "{s}middle");
    assertThat(client.call("SCAN " + otherCursor)).isEqualTo("[0 [{s}z]]");
  }

  @Test
  @ExpectedToFail(
      value =
          "A cursor has only 39 bits for its key, so a later key can take the role of a deleted one",
      withExceptions = AssertionError.class)
  void scanFromAForgottenDeletedKeyDoesNotContinueAtAnotherWithItsFingerprint() {
    addKeysWithOneFingerprint("{u}");
    String cursor = format(readPage("SCAN 0 COUNT 1").getFirst());
    client.call("DEL {u}apxsbsjkduly");
    callAll(1200, index -> "SET {u}z%04d v".formatted(index));
    callAll(1100, index -> "SCAN 0 COUNT " + (index + 30));

    assertThat(client.call("SCAN " + cursor + " COUNT 100")).contains("{u}middle");
  }

  /**
   * The first page of {@code COUNT 1} ends before one of the two keys, and that of 3 before the
   * other.
   */
  private void addKeysWithOneFingerprint(String tag) {
    callAll(17, index -> "SET %s%04d v".formatted(tag, index));
    for (String name : List.of("apxsbsjkduly", "middle", "qqavcwymnrol", "z")) {
      client.call("SET " + tag + name + " v");
    }
  }

  @Test
  void randomCommandsReturnExistingNames() {
    assertThat(client.call("RANDOMKEY")).isEqualTo("nil");
    callAll(3000, index -> "HSET h f" + index + " v");
    assertThat(client.call("RANDOMKEY")).isEqualTo("h");
    assertThat(readPage("HRANDFIELD h 1200")).hasSize(1200).doesNotHaveDuplicates();
    assertThat(readPage("HRANDFIELD h 5000")).hasSize(3000).doesNotHaveDuplicates();
    assertThat(readPage("HRANDFIELD h -5000")).hasSize(5000);
    assertThat(client.call("HEXISTS h " + client.call("HRANDFIELD h"))).isEqualTo("1");
  }

  private List<String> scanWithFailovers(String commandFormat) {
    List<String> names = new ArrayList<>();
    String cursor = "0";
    do {
      List<Reply> page = readPage(commandFormat.formatted(cursor));
      cursor = format(page.get(0));
      assertThat(Long.parseLong(cursor)).isLessThan(1L << 53);
      assertThat(getElements(page.get(1)))
          .hasSizeLessThan(70)
          .allMatch(name -> names.add(format(name)));
      failOver();
    } while (!cursor.equals("0"));
    return names;
  }

  private List<Reply> readPage(String command) {
    return getElements(client.execute(TestConnection.splitWords(command)));
  }
}
