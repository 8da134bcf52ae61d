package io.rejoindb.cli.feed;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rejoindb.client.FeedTransaction;
import io.rejoindb.config.ConfigException;
import io.rejoindb.resp.feed.Change;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ChangeOutputTest {
  private static final List<FeedTransaction> DELETION =
      List.of(
          new FeedTransaction(
              0, 1, 0, false, List.of(new Change.Deletion("a".getBytes(UTF_8), 1, false))));

  /** A reader may queue lines, or restart with lines in its buffer, and no writer can tell. */
  @Test
  void cursorFileIsRefusedForAPipeUnlessTheConsumerSavesIt(@TempDir Path directory)
      throws Exception {
    Path path = createPipe(directory);
    Path cursorFile = directory.resolve("cursor");
    try (RandomAccessFile pipe = new RandomAccessFile(path.toFile(), "rw")) {
      assertThatThrownBy(() -> new ChangeOutput(pipe.getFD(), path, false, cursorFile))
          .isInstanceOf(ConfigException.class)
          .hasMessageContaining("--print-cursor");

      ChangeOutput output = new ChangeOutput(pipe.getFD(), path, true, cursorFile);
      output.writeChanges(DELETION, "first");
      assertThat(pipe.readLine()).contains("delete");
      assertThat(pipe.readLine()).isEqualTo(formatCursorLine("first", 1));
      output.saveCursor();
    }
    assertThat(cursorFile).doesNotExist();
  }

  @Test
  void countShowsARestartedReaderThatItHasMissedLines(@TempDir Path directory) throws Exception {
    Path path = createPipe(directory);
    RandomAccessFile firstReader = new RandomAccessFile(path.toFile(), "rw");
    try (FileOutputStream writer = new FileOutputStream(path.toFile())) {
      ChangeOutput output = new ChangeOutput(writer.getFD(), path, true, null);
      output.writeChanges(DELETION, "first");
      assertThat(List.of(firstReader.readLine(), firstReader.readLine())).hasSize(2);
      firstReader.close();

      try (RandomAccessFile secondReader = new RandomAccessFile(path.toFile(), "r")) {
        output.writeChanges(DELETION, "second");
        assertThat(secondReader.readLine()).contains("delete");
        assertThat(secondReader.readLine()).isEqualTo(formatCursorLine("second", 2));
      }
    }
  }

  @Test
  void partialLineInAPipeDamagesOnlyTheRepeatedCursor(@TempDir Path directory) throws Exception {
    Path path = createPipe(directory);
    try (RandomAccessFile pipe = new RandomAccessFile(path.toFile(), "rw")) {
      pipe.writeBytes("partial");
      ChangeOutput output = new ChangeOutput(pipe.getFD(), path, true, directory.resolve("cursor"));
      output.writeChanges(List.of(), "saved");
      output.writeChanges(DELETION, "first");

      assertThat(pipe.readLine()).isEqualTo("partial" + formatCursorLine("saved", 0));
      assertThat(pipe.readLine()).startsWith("{\"kind\":\"delete\"");
    }
  }

  @Test
  void cursorFileFollowsARegularFileWhosePartialLineIsEnded(@TempDir Path directory)
      throws IOException {
    Path path = Files.writeString(directory.resolve("changes"), "{\"kind");
    Path cursorFile = directory.resolve("cursor");
    try (FileOutputStream file = new FileOutputStream(path.toFile(), true)) {
      ChangeOutput output = new ChangeOutput(file.getFD(), path, false, cursorFile);
      output.writeChanges(DELETION, "first");
      assertThat(cursorFile).doesNotExist();
      output.saveCursor();
    }

    assertThat(cursorFile).hasContent("first");
    assertThat(Files.readAllLines(path))
        .satisfiesExactly(
            line -> assertThat(line).isEqualTo("{\"kind"),
            line -> assertThat(line).startsWith("{\"kind\":\"delete\""));
  }

  /** A negative count also cuts the journal, since the output follows only a synced batch. */
  @ParameterizedTest
  @ValueSource(ints = {-1, 0, 10, Integer.MAX_VALUE})
  void nextRunCompletesTheLinesOfAKilledOne(int writtenBytes, @TempDir Path directory)
      throws IOException {
    Path path = directory.resolve("changes");
    Path cursorFile = directory.resolve("cursor");
    writeUntilKill(path, cursorFile);
    String content = Files.readString(path);
    int lineLength = content.length() / 2;
    Files.writeString(
        path, content.substring(0, lineLength + Math.clamp(writtenBytes, 0, lineLength)));
    if (writtenBytes < 0) {
      try (RandomAccessFile journal = new RandomAccessFile(cursorFile + ".pending", "rw")) {
        journal.setLength(journal.length() - 1);
      }
    }

    openOutput(path, cursorFile);

    assertThat(Files.readString(path))
        .isEqualTo(writtenBytes < 0 ? content.substring(0, lineLength) : content);
    assertThat(cursorFile).hasContent(writtenBytes < 0 ? "first" : "second");
  }

  @Test
  void nextRunCompletesAnotherOutputButRefusesAMovedOne(@TempDir Path directory)
      throws IOException {
    Path path = directory.resolve("changes");
    Path cursorFile = directory.resolve("cursor");
    writeUntilKill(path, cursorFile);
    Path moved = Files.move(path, directory.resolve("moved"));

    assertThatThrownBy(() -> openOutput(path, cursorFile)).hasMessageContaining("cursor.pending");
    Files.move(moved, path, StandardCopyOption.REPLACE_EXISTING);
    openOutput(directory.resolve("next"), cursorFile);

    assertThat(path).content().hasLineCount(2);
    assertThat(directory.resolve("next")).isEmptyFile();
    assertThat(cursorFile).hasContent("second");
  }

  @Test
  void renamedOutputIsRefusedEvenIfNoneOfItsLinesHasASavedCursor(@TempDir Path directory)
      throws IOException {
    Path path = directory.resolve("changes");
    Path cursorFile = directory.resolve("cursor");
    try (FileOutputStream file = new FileOutputStream(path.toFile(), true)) {
      ChangeOutput output = new ChangeOutput(file.getFD(), path, false, cursorFile);
      output.writeChanges(DELETION, "first");
      output.writeChanges(List.of(), "first");
    }
    Path rotatedPath = Files.move(path, directory.resolve("rotated"));

    assertThatThrownBy(() -> openOutput(path, cursorFile)).hasMessageContaining("moved or changed");
    assertThat(path).isEmptyFile();

    Files.delete(path);
    Files.move(rotatedPath, path);
    openOutput(path, cursorFile);
    assertThat(path).content().hasLineCount(1);
  }

  @Test
  void truncatedOutputIsRefusedButOneThatWasNeverWrittenIsCompleted(@TempDir Path directory)
      throws IOException {
    FileTime creationTime = FileTime.fromMillis(0);
    Path path = Files.createFile(directory.resolve("changes"));
    Files.setLastModifiedTime(path, creationTime);
    Path cursorFile = directory.resolve("cursor");
    try (FileOutputStream file = new FileOutputStream(path.toFile(), true)) {
      ChangeOutput output = new ChangeOutput(file.getFD(), path, false, cursorFile);
      output.writeChanges(DELETION, "first");
      output.writeChanges(List.of(), "first");
      assertThat(path).isNotEmptyFile();
      file.getChannel().truncate(0);
    }

    assertThatThrownBy(() -> openOutput(path, cursorFile)).hasMessageContaining("moved or changed");
    assertThat(path).isEmptyFile();

    Files.setLastModifiedTime(path, creationTime);
    openOutput(path, cursorFile);
    assertThat(path).content().hasLineCount(1);
  }

  @Test
  void replacedCursorFileOutdatesTheJournal(@TempDir Path directory) throws IOException {
    Path cursorFile = directory.resolve("cursor");
    writeUntilKill(directory.resolve("changes"), cursorFile);
    Files.writeString(cursorFile, "earlier");

    openOutput(directory.resolve("changes"), cursorFile);

    assertThat(cursorFile).hasContent("earlier");
  }

  /** Writes two lines, and saves only the first one's cursor. */
  private static void writeUntilKill(Path path, Path cursorFile) throws IOException {
    try (FileOutputStream file = new FileOutputStream(path.toFile(), true)) {
      ChangeOutput output = new ChangeOutput(file.getFD(), path, false, cursorFile);
      output.writeChanges(DELETION, "first");
      output.saveCursor();
      output.writeChanges(DELETION, "second");
      output.writeChanges(List.of(), "second");
    }
  }

  private static void openOutput(Path path, Path cursorFile) throws IOException {
    try (FileOutputStream file = new FileOutputStream(path.toFile(), true)) {
      new ChangeOutput(file.getFD(), path, false, cursorFile).close();
    }
  }

  private static String formatCursorLine(String cursor, int changeCount) {
    return "{\"kind\":\"cursor\",\"cursor\":\"%s\",\"count\":%d}".formatted(cursor, changeCount);
  }

  private static Path createPipe(Path directory) throws IOException, InterruptedException {
    Path path = directory.resolve("pipe");
    assertThat(new ProcessBuilder("mkfifo", path.toString()).start().waitFor()).isZero();
    return path;
  }
}
