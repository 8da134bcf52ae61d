package io.rejoindb.backup.export;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.rejoindb.admin.Parallel;
import io.rejoindb.client.RejoinClient;
import io.rejoindb.config.ConfigException;
import io.rejoindb.config.TextFiles;
import io.rejoindb.consensus.model.ClusterId;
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

  private record ValidFile(Path path, long checksum, long lineCount) {}

  private record Input(Path file, long lineCount, Path progressFile) {}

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
   * key. It writes nothing if one is invalid.
   */
  public WriteCounts importFiles(List<Path> paths) throws IOException {
    List<List<ValidFile>> filesByPath = new ArrayList<>();
    for (Path path : paths) {
      filesByPath.add(validatePath(path));
    }
    List<List<Input>> inputsByPath = createInputs(filesByPath);
    discardProgressAfterUnfinishedPath(inputsByPath);
    List<Input> allInputs = inputsByPath.stream().flatMap(List::stream).toList();
    List<FinishedLines> finishedLines =
        Parallel.map(
            allInputs,
            options.parallelism(),
            input -> FinishedLines.checkKeys(client, input.file(), countDoneLines(input)));
    List<WriteCounts> counts = new ArrayList<>();
    if (options.overwrites()) {
      FinishedLines.clearReplacedLines(finishedLines);
    }
    int startIndex = 0;
    for (List<Input> inputs : inputsByPath) {
      List<FinishedLines> lines = finishedLines.subList(startIndex, startIndex + inputs.size());
      counts.addAll(Parallel.map(lines, options.parallelism(), this::importMissingRecords));
      startIndex += inputs.size();
    }
    for (List<Input> inputs : inputsByPath) {
      counts.addAll(Parallel.map(inputs, options.parallelism(), this::importRemainingLines));
    }
    for (Input input : allInputs) {
      Files.deleteIfExists(input.progressFile());
    }
    return WriteCounts.sum(counts);
  }

  /**
   * The name of a progress file changes with the cluster, the mode, the index of the argument, and
   * the name and content of every file, so only the same import resumes.
   */
  private List<List<Input>> createInputs(List<List<ValidFile>> filesByPath) {
    List<List<Input>> inputsByPath = new ArrayList<>();
    UUID importId =
        deriveId(
            clusterId,
            options.overwrites(),
            filesByPath.stream()
                .flatMap(List::stream)
                .map(file -> List.of(file.path().toAbsolutePath().normalize(), file.checksum()))
                .toList());
    for (List<ValidFile> files : filesByPath) {
      List<Input> inputs = new ArrayList<>();
      for (ValidFile file : files) {
        UUID inputId = deriveId(importId, inputsByPath.size(), inputs.size());
        Path progressFile = progressDirectory.resolve("rejoindb-import-" + inputId + ".progress");
        inputs.add(new Input(file.path(), file.lineCount(), progressFile));
      }
      inputsByPath.add(inputs);
    }
    return inputsByPath;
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
      while (parser.readPart() != null) {
        // Reading a part validates it.
      }
      long checksum = ExportManifest.computeChecksum(file);
      if (checksum != expectedChecksum.orElse(checksum)) {
        throw new ConfigException(
            file
                + " has changed since the export; if that is intended, pass the files instead of their directory");
      }
      return new ValidFile(file, checksum, parser.getLineNumber());
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  /** Writes again the records of the finished lines whose keys no longer exist. */
  private WriteCounts importMissingRecords(FinishedLines lines) {
    int doneLineCount = lines.lineCount();
    BitSet missingLines = lines.missingLines();
    options
        .progress()
        .accept(
            "Importing %s from line %d".formatted(lines.file(), doneLineCount + 1)
                + (missingLines.isEmpty()
                    ? ""
                    : ", and %d earlier records whose keys no longer exist"
                        .formatted(missingLines.cardinality())));
    // A client may create a missing key at any time, and a finished line must not replace that.
    RecordWriter writer = new RecordWriter(client, options.withoutOverwriting());
    try (RecordParser parser = new RecordParser(lines.file())) {
      boolean isMissing = false;
      for (Change.Write part;
          !missingLines.isEmpty()
              && (part = parser.readPart()) != null
              && parser.getLineNumber() <= doneLineCount; ) {
        isMissing =
            part.baseKey() == null ? missingLines.get((int) parser.getLineNumber()) : isMissing;
        if (isMissing) {
          writer.addPart(part);
        }
      }
      return writer.flush();
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  private WriteCounts importRemainingLines(Input input) {
    Path progressFile = input.progressFile();
    int doneLineCount = countDoneLines(input);
    RecordWriter writer = new RecordWriter(client, options);
    try (RecordParser parser = new RecordParser(input.file())) {
      Change.Write part = parser.readPart();
      while (part != null && parser.getLineNumber() <= doneLineCount) {
        part = parser.readPart();
      }
      for (long saveNanos = System.nanoTime(); part != null; part = parser.readPart()) {
        if (part.baseKey() == null && System.nanoTime() - saveNanos >= 0) {
          var _ = saveProgress(writer, progressFile, parser.getLineNumber() - 1);
          saveNanos = System.nanoTime() + SAVE_INTERVAL_NANOS;
        }
        writer.addPart(part);
      }
      return saveProgress(writer, progressFile, parser.getLineNumber());
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  private static int countDoneLines(Input input) {
    return Math.clamp(readProgress(input.progressFile()), 0, Integer.MAX_VALUE - 1);
  }

  private static long readProgress(Path progressFile) {
    try {
      return Files.exists(progressFile)
          ? Long.parseLong(TextFiles.readText(progressFile).strip())
          : 0;
    } catch (NumberFormatException invalid) {
      throw new ConfigException(
          progressFile + " is damaged; delete it to start from the first line", invalid);
    }
  }

  private static WriteCounts saveProgress(RecordWriter writer, Path progressFile, long lineCount)
      throws IOException {
    WriteCounts counts = writer.flush();
    TextFiles.replaceFile(progressFile, lineCount + "\n", TextFiles.OWNER_ONLY);
    return counts;
  }
}
