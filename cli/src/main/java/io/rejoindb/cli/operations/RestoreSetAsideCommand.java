package io.rejoindb.cli.operations;

import io.rejoindb.admin.AdminException;
import io.rejoindb.cli.options.ReportOptions;
import io.rejoindb.consensus.model.DurableState;
import io.rejoindb.platform.disk.LocalDisk;
import io.rejoindb.platform.disk.VolumeLockedException;
import io.rejoindb.storage.ReplacedData;
import io.rejoindb.storage.StorageOptions;
import io.rejoindb.storage.identity.VolumeRefusedException;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.SortedMap;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code rejoindb restore-set-aside}. */
@Command(
    name = "restore-set-aside",
    description = {
      "Get back the data that a member set aside when force-recover replaced its history.",
      "The volume must not be in use. Its present data is set aside in turn, and nothing is deleted. Stop the whole group first: a serving history replaces the data again."
    })
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class RestoreSetAsideCommand implements Callable<Integer> {
  @Mixin ReportOptions report;

  @Option(
      names = "--volume",
      required = true,
      paramLabel = "DIRECTORY",
      description = "The volume of a replica.")
  Path volume;

  @Option(
      names = "--name",
      paramLabel = "NAME",
      description = "The set-aside-N directory, if the volume has several.")
  @Nullable String name;

  /** The result of the command. */
  record Result(String restoredDirectory) {}

  @Override
  public Integer call() throws IOException {
    try (LocalDisk disk = LocalDisk.lock(volume)) {
      String chosen = name != null ? name : findOnlyDirectory(disk);
      ReplacedData.restoreDirectory(disk, chosen, StorageOptions.DEFAULT);
      report.printReport(
          new Result(chosen),
          "Restored %s. Start the group's members, and run status.".formatted(chosen));
      return 0;
    } catch (VolumeLockedException | VolumeRefusedException | NoSuchFileException unavailable) {
      throw new AdminException(String.valueOf(unavailable.getMessage()), unavailable);
    }
  }

  private String findOnlyDirectory(LocalDisk disk) throws IOException {
    SortedMap<String, DurableState> states = ReplacedData.listDirectories(disk);
    if (states.size() == 1) {
      return states.firstKey();
    }
    throw new AdminException(
        states.isEmpty()
            ? volume + " has no data of a replaced history"
            : states.entrySet().stream()
                .map(entry ->
                    "%s (%s)"
                        .formatted(entry.getKey(), InspectCommand.formatState(entry.getValue())))
                .collect(Collectors.joining("; ", "pass --name with one of: ", "")));
  }
}
