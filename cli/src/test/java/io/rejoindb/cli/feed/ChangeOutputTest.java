package io.rejoindb.cli.feed;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.rejoindb.client.FeedTransaction;
import io.rejoindb.resp.feed.Change;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

class ChangeOutputTest {
  private static final List<FeedTransaction> DELETION =
      List.of(
          new FeedTransaction(
              0, 1, 0, false, List.of(new Change.Deletion("a".getBytes(UTF_8), 1, false))));

  @Test
  void cursorPassesOnlyLinesThatWereReadFromThePipe(@TempDir Path directory) throws Exception {
    Path path = createPipe(directory);
    try (RandomAccessFile pipe = new RandomAccessFile(path.toFile(), "rw")) {
      ChangeOutput output = new ChangeOutput(pipe.getFD(), path, false, null);
      output.writeChanges(List.of(), "start");
      output.writeChanges(DELETION, "first");
      output.writeChanges(DELETION, "second");

      assertThat(output.takeDeliveredCursor()).isEqualTo("start");
      assertThat(pipe.readLine()).contains("delete");
      assertThat(output.takeDeliveredCursor()).as("the line may be in a buffer").isNull();
      assertThat(pipe.readLine()).contains("delete");
      assertThat(output.takeDeliveredCursor()).isEqualTo("first");
      assertThat(output.takeDeliveredCursor()).isNull();
      output.finishOutput();
      assertThat(output.takeDeliveredCursor()).isEqualTo("second");
    }
  }

  @Test
  void forcedCheckpointHasTheUndeliveredLinesUntilALaterRead(@TempDir Path directory)
      throws Exception {
    Path path = createPipe(directory);
    try (RandomAccessFile pipe = new RandomAccessFile(path.toFile(), "rw")) {
      ChangeOutput output = new ChangeOutput(pipe.getFD(), path, false, null);
      for (String line : List.of("handled", "buffered")) {
        output.writeLine(line);
        output.writeChanges(List.of(), "after " + line);
        assertThat(pipe.readLine()).isEqualTo(line);
      }
      output.writeLine("unread");
      output.writeChanges(List.of(), "after move");

      output.forceCheckpoint();

      assertThat(output.takeDeliveredCursor()).isEqualTo("after move\nbuffered\nunread");
      assertThat(pipe.readLine()).isEqualTo("unread");
      assertThat(output.takeDeliveredCursor()).as("no cursor from before the move").isNull();
      output.writeChanges(DELETION, "after deletion");
      assertThat(pipe.readLine()).contains("delete");
      assertThat(output.takeDeliveredCursor()).isEqualTo("after move");
    }
  }

  @Test
  @ExpectedToFail(
      value = "A producer cannot see the queue of a consumer that reads ahead",
      withExceptions = AssertionError.class)
  void cursorDoesNotPassLinesThatAConsumerHasOnlyQueued(@TempDir Path directory) throws Exception {
    Path path = createPipe(directory);
    try (RandomAccessFile pipe = new RandomAccessFile(path.toFile(), "rw")) {
      ChangeOutput output = new ChangeOutput(pipe.getFD(), path, false, null);
      for (String cursor : List.of("first", "second")) {
        output.writeChanges(DELETION, cursor);
        pipe.readLine();

        assertThat(output.takeDeliveredCursor()).isNull();
      }
    }
  }

  @Test
  void cursorPassesASlotMoveWhileThePipeIsIdle(@TempDir Path directory) throws Exception {
    Path path = createPipe(directory);
    try (RandomAccessFile pipe = new RandomAccessFile(path.toFile(), "rw")) {
      ChangeOutput output = new ChangeOutput(pipe.getFD(), path, false, null);
      output.writeChanges(DELETION, "before move");
      String line = pipe.readLine();

      output.writeChanges(List.of(), "after move");

      assertThat(output.takeDeliveredCursor()).isEqualTo("after move\n" + line);
      output.writeChanges(List.of(), "after move");
      assertThat(output.takeDeliveredCursor()).as("the cursor is unchanged").isNull();
      output.writeChanges(List.of(), "after second move");
      output.finishOutput();
      assertThat(output.takeDeliveredCursor()).isEqualTo("after second move");
    }
  }

  @Test
  void repeatedForcedCheckpointsOmitTheHandledLines(@TempDir Path directory) throws Exception {
    Path path = createPipe(directory);
    try (RandomAccessFile pipe = new RandomAccessFile(path.toFile(), "rw")) {
      ChangeOutput output = new ChangeOutput(pipe.getFD(), path, false, null);
      for (String line : List.of("handled", "buffered")) {
        output.writeLine(line);
        output.writeChanges(List.of(), "after " + line);
        output.forceCheckpoint();
        assertThat(pipe.readLine()).isEqualTo(line);
      }
      output.writeChanges(List.of(), "after move");

      output.forceCheckpoint();

      assertThat(output.takeDeliveredCursor()).isEqualTo("after move\nbuffered");
    }
  }

  @Test
  void changesAndTheirCursorFollowAPartialLineOnLinesOfTheirOwn(@TempDir Path directory)
      throws IOException {
    Path path = Files.writeString(directory.resolve("changes"), "{\"kind");
    try (FileOutputStream file = new FileOutputStream(path.toFile(), true)) {
      ChangeOutput output = new ChangeOutput(file.getFD(), path, true, null);
      output.writeChanges(DELETION, "first");

      assertThat(output.takeDeliveredCursor()).isEqualTo("first");
    }
    assertThat(Files.readAllLines(path))
        .satisfiesExactly(
            line -> assertThat(line).isEqualTo("{\"kind"),
            line -> assertThat(line).startsWith("{\"kind\":\"delete\""),
            line -> assertThat(line).isEqualTo("{\"kind\":\"cursor\",\"cursor\":\"first\"}"));
  }

  @Test
  void endsThePartialLineOfAnEarlierRunOnlyInTheSamePipe(
      @TempDir Path directory, @TempDir Path otherDirectory) throws Exception {
    Path path = createPipe(directory);
    Path otherPath = createPipe(otherDirectory);
    Path cursorFile = directory.resolve("cursor");
    try (RandomAccessFile pipe = new RandomAccessFile(path.toFile(), "rw");
        RandomAccessFile otherPipe = new RandomAccessFile(otherPath.toFile(), "rw")) {
      new ChangeOutput(pipe.getFD(), path, false, cursorFile).writeLine("partial line");
      pipe.writeBytes("partial"); // The run is killed during its flush.

      for (int runIndex = 0; runIndex < 2; runIndex++) {
        new ChangeOutput(pipe.getFD(), path, false, cursorFile).writeChanges(DELETION, "first");
      }

      assertThat(pipe.readLine()).isEqualTo("partial");
      assertThat(pipe.readLine()).contains("delete");
      assertThat(pipe.readLine()).as("no empty line after a complete write").contains("delete");

      new ChangeOutput(pipe.getFD(), path, false, cursorFile).writeLine("partial line");
      new ChangeOutput(otherPipe.getFD(), otherPath, false, cursorFile)
          .writeChanges(DELETION, "first");

      assertThat(otherPipe.readLine()).contains("delete");
    }
  }

  @Test
  void printsNoEmptyLineToTheNextReaderOfABrokenPipe(@TempDir Path directory) throws Exception {
    Path path = createPipe(directory);
    Path cursorFile = directory.resolve("cursor");
    RandomAccessFile firstReader = new RandomAccessFile(path.toFile(), "rw");
    try (FileOutputStream writer = new FileOutputStream(path.toFile())) {
      firstReader.close();
      ChangeOutput output = new ChangeOutput(writer.getFD(), path, false, cursorFile);
      assertThatIOException().isThrownBy(() -> output.writeChanges(DELETION, "first"));
    }

    try (RandomAccessFile pipe = new RandomAccessFile(path.toFile(), "rw")) {
      new ChangeOutput(pipe.getFD(), path, false, cursorFile).writeChanges(DELETION, "first");

      assertThat(pipe.readLine()).contains("delete");
    }
  }

  @Test
  void endsThePartialLineThatABrokenPipeRetains(@TempDir Path directory) throws Exception {
    Path path = createPipe(directory);
    Path cursorFile = directory.resolve("cursor");
    RandomAccessFile firstReader = new RandomAccessFile(path.toFile(), "rw");
    try (FileOutputStream writer = new FileOutputStream(path.toFile())) {
      firstReader.writeBytes("partial");
      firstReader.close();
      ChangeOutput output = new ChangeOutput(writer.getFD(), path, false, cursorFile);
      assertThatIOException().isThrownBy(() -> output.writeChanges(DELETION, "first"));

      try (RandomAccessFile reader = new RandomAccessFile(path.toFile(), "r")) {
        new ChangeOutput(writer.getFD(), path, false, cursorFile).writeChanges(DELETION, "first");

        assertThat(reader.readLine()).isEqualTo("partial");
      }
    }
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/changes-partial-line-in-pipe.md",
      withExceptions = AssertionError.class)
  void printsNoEmptyLineAfterABrokenPipeHasDiscardedItsBacklog(@TempDir Path directory)
      throws Exception {
    Path path = createPipe(directory);
    Path cursorFile = directory.resolve("cursor");
    RandomAccessFile firstReader = new RandomAccessFile(path.toFile(), "rw");
    try (FileOutputStream writer = new FileOutputStream(path.toFile())) {
      ChangeOutput output = new ChangeOutput(writer.getFD(), path, false, cursorFile);
      output.writeChanges(DELETION, "first");
      firstReader.close();
      assertThatIOException().isThrownBy(() -> output.writeChanges(DELETION, "second"));
    }

    try (RandomAccessFile pipe = new RandomAccessFile(path.toFile(), "rw")) {
      new ChangeOutput(pipe.getFD(), path, false, cursorFile).writeChanges(DELETION, "first");

      assertThat(pipe.readLine()).contains("delete");
    }
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/restarted-pipe-reader-loses-lines.md",
      withExceptions = AssertionError.class)
  void cursorDoesNotPassTheBufferOfAKilledReader(@TempDir Path directory) throws Exception {
    Path path = createPipe(directory);
    RandomAccessFile firstReader = new RandomAccessFile(path.toFile(), "rw");
    try (FileOutputStream writer = new FileOutputStream(path.toFile())) {
      ChangeOutput output = new ChangeOutput(writer.getFD(), path, false, null);
      output.writeChanges(List.of(), "start");
      output.writeChanges(DELETION, "first");
      assertThat(firstReader.readLine()).contains("delete");
      assertThat(output.takeDeliveredCursor()).isEqualTo("start");
      firstReader.close();

      try (RandomAccessFile secondReader = new RandomAccessFile(path.toFile(), "r")) {
        output.writeChanges(DELETION, "second");
        assertThat(secondReader.readLine()).contains("delete");

        assertThat(output.takeDeliveredCursor()).as("cursor after the lost buffer").isNull();
      }
    }
  }

  private static Path createPipe(Path directory) throws IOException, InterruptedException {
    Path path = directory.resolve("pipe");
    assertThat(new ProcessBuilder("mkfifo", path.toString()).start().waitFor()).isZero();
    return path;
  }
}
