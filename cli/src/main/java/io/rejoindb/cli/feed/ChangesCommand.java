package io.rejoindb.cli.feed;

import io.rejoindb.cli.options.ConfigOption;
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
import java.io.FileDescriptor;
import java.io.IOException;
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
public final class ChangesCommand implements Callable<Integer> {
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
          "Resume from this file if it exists. If the output is a regular file, save in it how far that is synced; any other output needs --print-cursor.")
  @Nullable Path cursorFile;

  @Option(
      names = "--until-current",
      description = "Exit after the changes that had committed at the start.")
  boolean exitsWhenCurrent;

  @Option(
      names = "--print-cursor",
      description =
          "Print the cursor after the changes, for the consumer to save. The cursor file is then only read.")
  boolean printsCursor;

  @Override
  public Integer call() throws IOException, InterruptedException {
    ClusterConfig config = configOption.loadConfig();
    ChangeOutput output =
        new ChangeOutput(FileDescriptor.out, Path.of("/dev/stdout"), printsCursor, cursorFile);
    Runtime.getRuntime().addShutdownHook(new Thread(() -> closeAtExit(output), "save-cursor"));
    try (RejoinClient client =
        ClusterClients.createBuilder(config, addressFile, selectRole(config)).build()) {
      printChanges(openFeed(client, output), output);
      return 0;
    } catch (RejoinException failure) {
      printFailure(failure);
      return 1;
    }
  }

  private void closeAtExit(ChangeOutput output) {
    try {
      output.close();
    } catch (IOException failure) {
      printFailure(failure);
    }
  }

  private static AccessRole selectRole(ClusterConfig config) {
    return Files.exists(config.getSecrets().getPasswordFile(AccessRole.READ_ONLY))
        ? AccessRole.READ_ONLY
        : AccessRole.APPLICATION;
  }

  private ChangeFeed openFeed(RejoinClient client, ChangeOutput output)
      throws IOException, InterruptedException {
    if (cursorFile == null || Files.notExists(cursorFile)) {
      return client.openFeed(includesExisting ? ChangeFeed.Start.EXISTING : ChangeFeed.Start.NOW);
    }
    try {
      String[] lines = TextFiles.readText(cursorFile, Integer.MAX_VALUE).strip().split("\n", -1);
      ChangeFeed resumed = client.resumeFeed(lines[0]);
      // Release 0.2.0 saved the lines that a pipe had not delivered after the cursor.
      for (int index = 1; index < lines.length; index++) {
        output.writeChangeLine(lines[index]);
      }
      return resumed;
    } catch (IllegalArgumentException damaged) {
      throw new ConfigException(cursorFile + ": " + damaged.getMessage());
    }
  }

  private void printChanges(ChangeFeed feed, ChangeOutput output)
      throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    output.writeChanges(List.of(), feed.getCursor());
    for (long saveNanos = startNanos; !exitsWhenCurrent || !feed.hasReached(startNanos); ) {
      if (System.nanoTime() - saveNanos >= 0) {
        output.saveCursor();
        saveNanos = System.nanoTime() + SAVE_INTERVAL.toNanos();
      }
      List<FeedTransaction> transactions =
          pollFeed(feed, output.hasWaitingLines() ? Duration.ZERO : SAVE_INTERVAL);
      output.writeChanges(transactions, feed.getCursor());
    }
    output.close();
  }

  private List<FeedTransaction> pollFeed(ChangeFeed feed, Duration timeout)
      throws InterruptedException {
    try {
      return feed.poll(timeout);
    } catch (NotAppliedException failure) {
      if (exitsWhenCurrent || failure instanceof ErrorReplyException) {
        throw failure;
      }
      printFailure(failure);
      return List.of();
    }
  }

  private void printFailure(Exception failure) {
    spec.commandLine().getErr().println("rejoindb: " + failure.getMessage());
  }
}
