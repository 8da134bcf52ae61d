package io.rejoindb.backup.export;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.rejoindb.admin.Parallel;
import io.rejoindb.admin.protocol.Json;
import io.rejoindb.client.RejoinClient;
import io.rejoindb.config.ConfigException;
import io.rejoindb.config.SlotSet;
import io.rejoindb.config.TextFiles;
import io.rejoindb.consensus.model.ClusterId;
import io.rejoindb.resp.HashSlots;
import io.rejoindb.resp.feed.Change;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.concurrent.TimeUnit;

/** Validates files of JSON lines, then writes their records to a live cluster. */
public final class RecordImport {
  private static final long SAVE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final int SAVES_PER_REPORT = 10;

  private static final String RESTART_REMEDY = "pass --restart to write every line again";

  /** What to do with the saved progress of an interrupted import. */
  public enum Resumption {
    /** Continues if the keys of all finished lines exist, and otherwise refuses. */
    CHECK_KEYS,
    /** Continues, and does not write the deleted keys again. */
    KEEP_DELETED,
    /** Starts from the first line. */
    RESTART
  }

  private record ValidFile(Path path, long checksum, long lineCount, SlotSet slots) {}

  private record Input(Path file, long checksum, long lineCount, Path progressFile) {}

  private final RejoinClient client;
  private final ClusterId clusterId;
  private final Path progressDirectory;
  private final RecordWriter.Options options;

  public RecordImport(
      RejoinClient client,
      ClusterId clusterId,
      Path progressDirectory,
      RecordWriter.Options options) {
    this.client = client;
    this.clusterId = clusterId;
    this.progressDirectory = progressDirectory;
    this.options = options;
  }

  /**
   * Imports {@code paths} in order, each a file or the directory of an export, whose files share no
   * key, and then creates the exports' indexes. It writes nothing if one is invalid.
   */
  public WriteCounts importFiles(List<Path> paths, Resumption resumption) throws IOException {
    List<List<ValidFile>> filesByPath = new ArrayList<>();
    for (Path path : paths) {
      filesByPath.add(validatePath(path));
    }
    List<ExportedIndexes> indexesByPath = paths.stream().map(ExportedIndexes::read).toList();
    List<ValidFile> allFiles = filesByPath.stream().flatMap(List::stream).toList();
    UUID importId = deriveImportId(allFiles);
    List<List<Input>> inputsByPath = createInputs(importId, filesByPath);
    List<Input> allInputs = inputsByPath.stream().flatMap(List::stream).toList();
    Path historiesFile = getProgressFile(importId);
    if (resumption == Resumption.RESTART) {
      deleteProgress(allInputs, historiesFile);
    }
    discardProgressAfterUnfinishedPath(inputsByPath);
    SlotSet slots = allFiles.stream().map(ValidFile::slots).reduce(SlotSet.EMPTY, SlotSet::union);
    GroupHistories histories = recordHistories(historiesFile, slots);
    if (resumption == Resumption.CHECK_KEYS) {
      var _ = Parallel.map(allInputs, options.parallelism(), this::checkFinishedLines);
    }
    List<WriteCounts> counts = new ArrayList<>();
    try (RecoveryMonitor monitor = new RecoveryMonitor(client, slots, histories)) {
      for (List<Input> inputs : inputsByPath) {
        counts.addAll(Parallel.map(inputs, options.parallelism(), this::importRemainingLines));
      }
      histories = monitor.fetchHistories();
    }
    saveHistories(historiesFile, histories);
    for (ExportedIndexes indexes : indexesByPath) {
      indexes.createMissingIndexes(client.getIndexes(), options.progress());
    }
    deleteProgress(allInputs, historiesFile);
    return WriteCounts.sum(counts);
  }

  /** Returns the present histories, after comparing them with those of an interrupted run. */
  private GroupHistories recordHistories(Path file, SlotSet slots) throws IOException {
    GroupHistories histories = GroupHistories.fetchHistories(client, slots);
    if (Files.exists(file)) {
      try {
        histories = Json.parse(TextFiles.readText(file), GroupHistories.class).advanceTo(histories);
      } catch (IllegalArgumentException invalid) {
        throw new ConfigException(file + " is damaged; " + RESTART_REMEDY, invalid);
      }
    }
    saveHistories(file, histories);
    return histories;
  }

  /** Throws after a forced recovery, which it saves first so that a later run refuses too. */
  private static void saveHistories(Path file, GroupHistories histories) throws IOException {
    TextFiles.replaceFile(file, Json.format(histories) + "\n", TextFiles.OWNER_ONLY);
    histories.checkNoRecovery(RESTART_REMEDY);
  }

  private Input checkFinishedLines(Input input) {
    new FinishedLines(input.file(), readProgress(input.progressFile())).checkKeysExist(client);
    return input;
  }

  private static void deleteProgress(List<Input> inputs, Path historiesFile) throws IOException {
    for (Input input : inputs) {
      Files.deleteIfExists(input.progressFile());
    }
    Files.deleteIfExists(historiesFile);
  }

  /**
   * The id changes with the cluster, the mode, and the name and content of every file, so only the
   * same import resumes.
   */
  private UUID deriveImportId(List<ValidFile> files) {
    return deriveId(
        clusterId,
        options.overwrites(),
        files.stream()
            .map(file -> List.of(ScratchDirectory.getStablePath(file.path()), file.checksum()))
            .toList());
  }

  private List<List<Input>> createInputs(UUID importId, List<List<ValidFile>> filesByPath) {
    List<List<Input>> inputsByPath = new ArrayList<>();
    for (List<ValidFile> files : filesByPath) {
      List<Input> inputs = new ArrayList<>();
      for (ValidFile file : files) {
        UUID inputId = deriveId(importId, inputsByPath.size(), inputs.size());
        inputs.add(
            new Input(file.path(), file.checksum(), file.lineCount(), getProgressFile(inputId)));
      }
      inputsByPath.add(inputs);
    }
    return inputsByPath;
  }

  private Path getProgressFile(UUID id) {
    return progressDirectory.resolve("rejoindb-import-" + id + ".progress");
  }

  private static UUID deriveId(Object... components) {
    return UUID.nameUUIDFromBytes(List.of(components).toString().getBytes(UTF_8));
  }

  /** Lines that are written again may overwrite those of later arguments, which must follow. */
  private static void discardProgressAfterUnfinishedPath(List<List<Input>> inputsByPath)
      throws IOException {
    boolean followsUnfinishedPath = false;
    for (List<Input> inputs : inputsByPath) {
      if (followsUnfinishedPath) {
        for (Input input : inputs) {
          Files.deleteIfExists(input.progressFile());
        }
      } else {
        followsUnfinishedPath =
            inputs.stream()
                .anyMatch(input -> readProgress(input.progressFile()) < input.lineCount());
      }
    }
  }

  private List<ValidFile> validatePath(Path path) throws IOException {
    if (!Files.isDirectory(path)) {
      return List.of(validateFile(path, OptionalLong.empty()));
    }
    Map<String, Long> checksums = ExportManifest.read(path).checksums();
    if (checksums == null) {
      throw new ConfigException(path + " is an unfinished export; run export again");
    }
    return Parallel.map(
        checksums.entrySet(),
        options.parallelism(),
        entry -> validateFile(path.resolve(entry.getKey()), OptionalLong.of(entry.getValue())));
  }

  private static ValidFile validateFile(Path file, OptionalLong expectedChecksum) {
    if (!Files.isRegularFile(file)) {
      throw new ConfigException(file + ": no such regular file");
    }
    try (RecordParser parser = new RecordParser(file)) {
      BitSet slots = new BitSet();
      for (Change.Write part; (part = parser.readPart()) != null; ) {
        slots.set(HashSlots.computeSlot(part.key()));
      }
      long checksum = ExportManifest.computeChecksum(file);
      if (checksum != expectedChecksum.orElse(checksum)) {
        throw new ConfigException(
            file
                + " has changed since the export; if that is intended, pass the files instead of their directory");
      }
      return new ValidFile(file, checksum, parser.getLineNumber(), SlotSet.ofBits(slots));
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  private WriteCounts importRemainingLines(Input input) {
    Path progressFile = input.progressFile();
    long doneLineCount = readProgress(progressFile);
    options
        .progress()
        .accept("Importing %s from line %d".formatted(input.file(), doneLineCount + 1));
    RecordWriter writer = new RecordWriter(client, options);
    try (RecordParser parser = new RecordParser(input.file())) {
      Change.Write part = parser.readPart();
      while (part != null && parser.getLineNumber() <= doneLineCount) {
        part = parser.readPart();
      }
      int saveCount = 0;
      for (long saveNanos = System.nanoTime(); part != null; part = parser.readPart()) {
        if (part.baseKey() == null && System.nanoTime() - saveNanos >= 0) {
          var _ = saveProgress(writer, progressFile, parser.getLineNumber() - 1);
          saveNanos = System.nanoTime() + SAVE_INTERVAL_NANOS;
          if (++saveCount % SAVES_PER_REPORT == 0) {
            options
                .progress()
                .accept(
                    "Imported %d of %d lines of %s"
                        .formatted(parser.getLineNumber() - 1, input.lineCount(), input.file()));
          }
        }
        writer.addPart(part);
      }
      if (parser.getLineNumber() != input.lineCount()
          || ExportManifest.computeChecksum(input.file()) != input.checksum()) {
        Files.deleteIfExists(progressFile);
        throw new ConfigException(
            input.file() + " has changed during the import, which has written a part of it");
      }
      return saveProgress(writer, progressFile, parser.getLineNumber());
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  private static long readProgress(Path progressFile) {
    try {
      return Files.exists(progressFile)
          ? Long.parseLong(TextFiles.readText(progressFile).strip())
          : 0;
    } catch (NumberFormatException invalid) {
      throw new ConfigException(progressFile + " is damaged; " + RESTART_REMEDY, invalid);
    }
  }

  private static WriteCounts saveProgress(RecordWriter writer, Path progressFile, long lineCount)
      throws IOException {
    WriteCounts counts = writer.flush();
    TextFiles.replaceFile(progressFile, lineCount + "\n", TextFiles.OWNER_ONLY);
    return counts;
  }
}
