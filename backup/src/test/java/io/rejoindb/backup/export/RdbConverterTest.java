package io.rejoindb.backup.export;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rejoindb.config.SlotSet;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Key {@code b} is in slot 3300, and {@code a} in slot 15495. */
class RdbConverterTest {
  @TempDir Path directory;

  @Test
  void refusesAFileThatLacksLaterWrites() {
    String snapshot = encodeSnapshot("", "a");
    for (String content :
        List.of(
            snapshot + "*2\r\n$3\r\nDEL\r\n$1\r\na\r\n",
            snapshot + snapshot,
            encodeSnapshot(encodeProperty("aof-base", "1"), "a"))) {
      assertThatThrownBy(() -> createConverter("dump", content, SlotSet.ALL).surveyFile())
          .hasMessageContaining("append-only file");
    }
  }

  @Test
  void acceptsTheDelimiterOfATransfer() throws IOException {
    String content = encodeSnapshot(encodeProperty("aof-base", "0"), "a") + "0f".repeat(20);

    assertThat(createConverter("dump", content, SlotSet.ALL).surveyFile().keyCountsByType())
        .containsEntry("string", 1L);
  }

  @Test
  void omitsTheKeysOfSlotsThatTheSourceDoesNotOwn() throws IOException {
    RdbConverter converter =
        createConverter("dump", encodeSnapshot("", "a", "b"), SlotSet.ofRange(0, 8191));

    assertThat(converter.surveyFile().staleKeyCount()).isOne();
    converter.writeLines(directory.resolve("lines"));

    assertThat(directory.resolve("lines")).content().hasLineCount(1).contains("\"key\":\"b\"");
  }

  @Test
  void refusesFilesOfAClusterThatShareASlot() throws IOException {
    String property = encodeProperty("slot-info", "15495,1,0");
    RdbConverter owner = createConverter("owner", encodeSnapshot(property, "a"), SlotSet.ALL);
    RdbConverter other = createConverter("other", encodeSnapshot(property, "{a}b"), SlotSet.ALL);
    var _ = owner.surveyFile();
    var _ = other.surveyFile();

    assertThatThrownBy(() -> RdbConverter.checkSlotsAreDisjoint(List.of(owner, other)))
        .hasMessageContaining("slot 15495");
  }

  @Test
  @ExpectedToFail(
      value = "These files equal those of two standalone servers, which may share keys",
      withExceptions = AssertionError.class)
  void refusesFilesOfAClusterBeforeValkey8ThatShareAKey() throws IOException {
    String property = encodeProperty("redis-ver", "7.2.4");
    RdbConverter other = createConverter("other", encodeSnapshot(property, "a"), SlotSet.ALL);
    RdbConverter owner = createConverter("owner", encodeSnapshot(property, "a"), SlotSet.ALL);
    var _ = other.surveyFile();
    var _ = owner.surveyFile();

    assertThatThrownBy(() -> RdbConverter.checkSlotsAreDisjoint(List.of(other, owner)))
        .hasMessageContaining("slot 15495");
  }

  @Test
  void refusesAFileThatWasReplacedAfterItsSurvey() throws IOException {
    RdbConverter converter = createConverter("dump", encodeSnapshot("", "a"), SlotSet.ALL);
    var _ = converter.surveyFile();
    Files.writeString(directory.resolve("dump"), encodeSnapshot("", "b"), ISO_8859_1);

    assertThatThrownBy(() -> converter.writeLines(directory.resolve("lines")))
        .hasMessageContaining("was replaced");
  }

  private RdbConverter createConverter(String name, String content, SlotSet ownedSlots)
      throws IOException {
    Path file = Files.writeString(directory.resolve(name), content, ISO_8859_1);
    return new RdbConverter(new RdbSource(file, name, ownedSlots), null, _ -> {});
  }

  /** Each key has a string value, and the file has no checksum. */
  private static String encodeSnapshot(String properties, String... keys) {
    StringBuilder content = new StringBuilder("REDIS0011").append(properties);
    for (String key : keys) {
      content.append('\0').append(encodeString(key)).append(encodeString("value"));
    }
    return content.append((char) 255).repeat('\0', Long.BYTES).toString();
  }

  private static String encodeProperty(String name, String value) {
    return (char) 250 + encodeString(name) + encodeString(value);
  }

  private static String encodeString(String text) {
    return (char) text.length() + text;
  }
}
