package io.rejoindb.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.gson.JsonObject;
import io.rejoindb.cli.feed.ChangeJson;
import io.rejoindb.client.ChangeFeed;
import io.rejoindb.client.ErrorReplyException;
import io.rejoindb.client.FeedTransaction;
import io.rejoindb.client.NotAppliedException;
import io.rejoindb.client.RejoinClient;
import io.rejoindb.client.RejoinException;
import io.rejoindb.config.AccessRole;
import io.rejoindb.config.ClusterConfig;
import io.rejoindb.config.ConfigException;
import io.rejoindb.config.TextFiles;
import io.rejoindb.testbed.load.ClusterClients;
import java.io.BufferedWriter;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStreamWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code rejoindb changes}. */
@Command(
    name = "changes",
    description = {
      "Print the committed changes of all groups, as JSON lines.",
      "It exits with 1 if it cannot continue without a gap. See docs/change-feed.md."
    })
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
final class ChangesCommand implements Callable<Integer> {
  private static final Duration SAVE_INTERVAL = Duration.ofMillis(200);

  @Spec CommandSpec spec;
  @Mixin ConfigOption configOption;

  @Option(
      names = "--addresses",
      paramLabel = "FILE",
      description = "An address file to use instead of the configured one.")
  @Nullable Path addressFile;

  @Option(
      names = "--existing",
      description = "Start with a copy of the existing records, unless the cursor file exists.")
  boolean includesExisting;

  @Option(
      names = "--cursor-file",
      paramLabel = "FILE",
      description =
          "Resume from this file if it exists, and save the position in it. After a kill, the last lines may repeat.")
  @Nullable Path cursorFile;

  @Option(
      names = "--until-current",
      description = "Exit after the changes that had committed at the start.")
  boolean exitsWhenCurrent;

  private String savedCursor = "";

  @Override
  public Integer call() throws IOException, InterruptedException {
    ClusterConfig config = configOption.loadConfig();
    AccessRole role =
        Files.exists(config.getSecrets().getPasswordFile(AccessRole.READ_ONLY))
            ? AccessRole.READ_ONLY
            : AccessRole.APPLICATION;
    try (RejoinClient client = ClusterClients.createBuilder(config, addressFile, role).build();
        ChangeFeed feed = openFeed(client)) {
      // Unlike System.out, this reports a closed pipe, so the cursor never passes unwritten lines.
      printChanges(
          feed,
          new BufferedWriter(
              new OutputStreamWriter(new FileOutputStream(FileDescriptor.out), UTF_8)));
      return 0;
    } catch (RejoinException failure) {
      printFailure(failure);
      return 1;
    }
  }

  private ChangeFeed openFeed(RejoinClient client) throws IOException, InterruptedException {
    if (cursorFile == null || Files.notExists(cursorFile)) {
      return client.openFeed(includesExisting ? ChangeFeed.Start.EXISTING : ChangeFeed.Start.NOW);
    }
    try {
      return client.resumeFeed(TextFiles.readText(cursorFile));
    } catch (IllegalArgumentException damaged) {
      throw new ConfigException(cursorFile + ": " + damaged.getMessage());
    }
  }

  private void printChanges(ChangeFeed feed, Writer output)
      throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    for (long saveNanos = startNanos; !exitsWhenCurrent || !feed.hasReached(startNanos); ) {
      if (System.nanoTime() - saveNanos >= 0) {
        saveCursor(feed);
        saveNanos = System.nanoTime() + SAVE_INTERVAL.toNanos();
      }
      for (FeedTransaction transaction : pollFeed(feed)) {
        for (JsonObject line : ChangeJson.encodeTransaction(transaction)) {
          output.append(line.toString()).append('\n');
        }
      }
      output.flush();
    }
    saveCursor(feed);
  }

  private List<FeedTransaction> pollFeed(ChangeFeed feed) throws InterruptedException {
    try {
      return feed.poll(SAVE_INTERVAL);
    } catch (NotAppliedException failure) {
      if (exitsWhenCurrent || failure instanceof ErrorReplyException) {
        throw failure;
      }
      printFailure(failure);
      return List.of();
    }
  }

  private void printFailure(RejoinException failure) {
    spec.commandLine().getErr().println("rejoindb: " + failure.getMessage());
  }

  private void saveCursor(ChangeFeed feed) throws IOException {
    String cursor = feed.getCursor();
    if (cursorFile != null && !cursor.equals(savedCursor)) {
      TextFiles.replaceFile(cursorFile, cursor + "\n", "rw-------");
      savedCursor = cursor;
    }
  }
}
