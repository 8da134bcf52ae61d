package io.rejoindb.cli.operations;

import io.rejoindb.admin.AdminException;
import io.rejoindb.cli.options.ReportOptions;
import io.rejoindb.consensus.model.DurableState;
import io.rejoindb.consensus.model.History;
import io.rejoindb.platform.disk.LocalDisk;
import io.rejoindb.platform.disk.VolumeLockedException;
import io.rejoindb.storage.StorageOptions;
import io.rejoindb.storage.VolumeInspector;
import io.rejoindb.storage.VolumeReport;
import io.rejoindb.storage.log.LogRange;
import io.rejoindb.store.rocks.RocksStoreFactory;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Objects;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code rejoindb inspect}. */
@Command(
    name = "inspect",
    description = {
      "Show whose a volume is and what it holds, and verify every checksum.",
      "The volume must not be in use, and is not modified. Exits with 1 if it finds a problem."
    })
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class InspectCommand implements Callable<Integer> {
  @Mixin ReportOptions report;

  @Option(
      names = "--volume",
      required = true,
      paramLabel = "DIRECTORY",
      description = "The volume of a replica or witness.")
  Path volume;

  @Override
  public Integer call() throws IOException {
    VolumeReport found;
    try (LocalDisk disk = LocalDisk.lock(volume)) {
      found =
          VolumeInspector.inspectVolume(
              disk, RocksStoreFactory.createOffline(), StorageOptions.DEFAULT);
    } catch (VolumeLockedException | NoSuchFileException unavailable) {
      throw new AdminException(String.valueOf(unavailable.getMessage()), unavailable);
    }
    report.printReport(found, formatReport(found));
    return found.problems().isEmpty() ? 0 : 1;
  }

  private static String formatReport(VolumeReport found) {
    if (found.owner() == null && found.problems().isEmpty()) {
      return "The volume is empty.";
    }
    StringBuilder text = new StringBuilder();
    appendLine(text, "Owner", Objects.toString(found.owner(), "unknown"));
    found
        .states()
        .forEach((group, state) -> appendLine(text, "Group " + group, formatState(state)));
    LogRange log = found.log();
    if (log != null) {
      appendLine(
          text,
          "Log",
          "after %s, up to %s (term:index)"
              .formatted(log.base(), log.getPosition(log.lastIndex())));
    }
    if (found.applied() != null) {
      appendLine(text, "Store", "applied up to " + found.applied());
    }
    if (found.membership() != null) {
      appendLine(text, "Membership", "at " + found.membership().position());
      found
          .membership()
          .membership()
          .seats()
          .forEach(seat -> appendLine(text, "", seat.toString()));
    }
    found.setAsideDirectories().forEach(name -> appendLine(text, "Set aside", name));
    found.problems().forEach(problem -> appendLine(text, "Problem", problem));
    if (found.problems().isEmpty()) {
      appendLine(text, "Checksums", "all valid");
    }
    return text.toString();
  }

  static String formatState(DurableState state) {
    History history = state.history();
    return "%s, term %s, generations %s"
        .formatted(
            history == null
                ? "no history"
                : "history " + history.id() + " (epoch " + history.epoch() + ")",
            state.term(),
            state.generations());
  }

  private static void appendLine(StringBuilder text, String label, String value) {
    text.append("%-12s%s%n".formatted(label, value));
  }
}
