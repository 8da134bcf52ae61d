package io.rejoindb.acceptance.feed;

import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.acceptance.fixture.Cli;
import io.rejoindb.acceptance.fixture.Clusters;
import io.rejoindb.acceptance.fixture.Conditions;
import io.rejoindb.client.ChangeFeed;
import io.rejoindb.client.Commands;
import io.rejoindb.client.RejoinClient;
import io.rejoindb.config.ClusterLayout;
import io.rejoindb.config.TextFiles;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.testbed.cluster.LocalCluster;
import io.rejoindb.testbed.cluster.Signal;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code changes --cursor-file} with output to a file and to a pipe. */
class CursorFileTest {
  @RegisterExtension final Clusters clusters = new Clusters();

  /** After the pause, one poll passes the moves and the write, and the cursor then stays. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void commandResumesAfterTheRemovalOfAnEmptiedGroup(boolean isInitiallyEmpty) throws Exception {
    LocalCluster cluster =
        clusters.start(
            clusters.create(new ClusterLayout("orders", 2, 3, 0), 0, Clusters.STABLE_LEADER));
    Path cursorFile = clusters.createDirectory().resolve("cursor");
    String configOption = "--config=" + cluster.getConfig().getFile();
    String cursorOption = "--cursor-file=" + cursorFile;
    if (isInitiallyEmpty) {
      moveSlots(configOption, 0);
    }
    Path output = cursorFile.resolveSibling("output");
    Process changes = startCommand(List.of("changes", configOption, cursorOption), output);
    Conditions.waitUntil("the first cursor", () -> Files.exists(cursorFile));

    Signal.STOP.sendTo(changes);
    if (isInitiallyEmpty) {
      moveSlots(configOption, 1);
    }
    moveSlots(configOption, 0);
    RejoinClient client = clusters.connect(cluster);
    client.execute(Commands.set("a", "unread value"));
    Signal.CONTINUE.sendTo(changes);

    Conditions.waitUntil(
        "a cursor after the moves", () -> countStreamEndsAfter(client, cursorFile) == 0);
    changes.destroyForcibly().waitFor();
    Cli.assertSucceeds("remove-group", configOption, "--group=1");
    cluster.kill(cluster.getLayout().getMembers(new GroupId(1)));
    String resumedOutput =
        Cli.assertSucceeds("changes", configOption, cursorOption, "--until-current");
    assertThat(Files.readString(output) + resumedOutput).containsOnlyOnce("unread value");
    assertThat(cursorFile).content().hasLineCount(1);
  }

  @Test
  void commandRefusesAPipeAndPrintsTheLinesThatAnEarlierReleaseSaved() throws Exception {
    LocalCluster cluster =
        clusters.start(clusters.create(new ClusterLayout("orders", 1, 3, 0), 0, Map.of()));
    Path cursorFile = clusters.createDirectory().resolve("cursor");
    try (ChangeFeed feed = clusters.connect(cluster).openFeed(ChangeFeed.Start.NOW)) {
      Files.writeString(cursorFile, feed.getCursor() + "\nundelivered line\n");
    }
    List<String> arguments =
        List.of(
            "changes",
            "--config=" + cluster.getConfig().getFile(),
            "--cursor-file=" + cursorFile,
            "--until-current");
    Path pipe = cursorFile.resolveSibling("pipe");
    assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor()).isZero();
    clusters.closeLater(new RandomAccessFile(pipe.toFile(), "rw"));

    assertThat(startCommand(arguments, pipe).waitFor()).isEqualTo(2);

    assertThat(Cli.assertSucceeds(arguments.toArray())).isEqualTo("undelivered line\n");
    assertThat(cursorFile).content().hasLineCount(1);
  }

  /** A rename of a large hash is a patch, which would build on a later value if it repeated. */
  @Test
  void killBeforeTheCursorIsSavedRepeatsAndLosesNoLine() throws Exception {
    LocalCluster cluster =
        clusters.start(clusters.create(new ClusterLayout("orders", 1, 3, 0), 0, Map.of()));
    RejoinClient client = clusters.connect(cluster);
    Path cursorFile = clusters.createDirectory().resolve("cursor");
    Path output = cursorFile.resolveSibling("output");
    String configOption = "--config=" + cluster.getConfig().getFile();
    String cursorOption = "--cursor-file=" + cursorFile;
    Process changes = startCommand(List.of("changes", configOption, cursorOption), output);
    Conditions.waitUntil("the first cursor", () -> Files.exists(cursorFile));
    int writeCount = 0;
    for (boolean isUnsaved = false; !isUnsaved; ) {
      client.execute(Commands.set("a", "value-" + ++writeCount));
      String lastValue = "\"value-" + writeCount + "\"";
      Conditions.waitUntil(lastValue, () -> TextFiles.readText(output).contains(lastValue));
      Signal.STOP.sendTo(changes);
      try (ChangeFeed feed = client.resumeFeed(TextFiles.readText(cursorFile).strip())) {
        isUnsaved = !feed.poll(Duration.ofMillis(300)).isEmpty();
      }
      if (!isUnsaved) {
        Signal.CONTINUE.sendTo(changes);
      }
    }
    changes.destroyForcibly().waitFor();
    client.execute(Commands.set("a", "value-" + ++writeCount));

    List<String> arguments = List.of("changes", configOption, cursorOption, "--until-current");
    assertThat(startCommand(arguments, output).waitFor()).isZero();

    assertThat(Files.readAllLines(output))
        .map(line -> line.replaceAll(".*\"value-(\\d+)\".*", "$1"))
        .isEqualTo(IntStream.rangeClosed(1, writeCount).mapToObj(Integer::toString).toList());
  }

  private Process startCommand(List<String> arguments, Path output) throws Exception {
    Process process =
        Cli.getLauncher().startProcess(arguments, output, output.resolveSibling("error"));
    clusters.closeLater(process::destroyForcibly);
    return process;
  }

  private static long countStreamEndsAfter(RejoinClient client, Path cursorFile) {
    long startNanos = System.nanoTime();
    String cursor = TextFiles.readText(cursorFile).lines().findFirst().orElseThrow();
    try (ChangeFeed feed = client.resumeFeed(cursor)) {
      while (!feed.hasReached(startNanos)) {
        feed.poll(Duration.ofMillis(10));
      }
      return feed.getEndedStreamCount();
    } catch (InterruptedException e) {
      throw new IllegalStateException("interrupted while polling from " + cursor, e);
    }
  }

  private static void moveSlots(String configOption, int groupNumber) throws Exception {
    Cli.assertSucceeds("move-slots", configOption, "--slots=8192-16383", "--to=" + groupNumber);
  }
}
