package io.rejoindb.cli.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.rejoindb.admin.Parallel;
import io.rejoindb.client.Command;
import io.rejoindb.client.RejoinClient;
import io.rejoindb.config.ConfigException;
import io.rejoindb.config.TextFiles;
import io.rejoindb.consensus.model.ClusterId;
import io.rejoindb.resp.Reply;
import io.rejoindb.resp.feed.Change;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.ObjIntConsumer;
import java.util.stream.LongStream;
import java.util.zip.CRC32C;

/** Validates files of JSON lines, then writes their records to a live cluster. */
public final class RecordImport {
  private static final long SAVE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final int MAX_PENDING_CHECK_COUNT = 512;

  private record Input(Path file, long checksum) {}

  private record PendingCheck(int lineNumber, CompletableFuture<Reply> reply) {}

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
    List<List<Input>> inputsByPath = new ArrayList<>();
    for (Path path : paths) {
      inputsByPath.add(validatePath(path));
    }
    List<WriteCounts> counts = new ArrayList<>();
    // The first write of a missing key remains, so the file whose value prevails comes first.
    for (List<Input> inputs : options.overwrites() ? inputsByPath.reversed() : inputsByPath) {
      counts.addAll(Parallel.map(inputs, options.parallelism(), this::importMissingRecords));
    }
    for (List<Input> inputs : inputsByPath) {
      counts.addAll(Parallel.map(inputs, options.parallelism(), this::importRemainingLines));
    }
    for (Input input : inputsByPath.stream().flatMap(List::stream).toList()) {
      Files.deleteIfExists(getProgressFile(input));
    }
    return WriteCounts.sum(counts);
  }

  private List<Input> validatePath(Path path) throws IOException {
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

  private static Input validateFile(Path file, OptionalLong expectedChecksum) {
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
      return new Input(file, checksum);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  /** Writes again the records of the finished lines whose keys no longer exist. */
  private WriteCounts importMissingRecords(Input input) {
    int doneLineCount = countDoneLines(input);
    BitSet missingLines = findMissingLines(input.file(), doneLineCount);
    if (options.overwrites()) {
      clearReplacedLines(input.file(), missingLines);
    }
    options
        .progress()
        .accept(
            "Importing %s from line %d".formatted(input.file(), doneLineCount + 1)
                + (missingLines.isEmpty()
                    ? ""
                    : ", and %d earlier records whose keys no longer exist"
                        .formatted(missingLines.cardinality())));
    // A client may create a missing key at any time, and a finished line must not replace that.
    RecordWriter writer = new RecordWriter(client, options.withoutOverwriting());
    try (RecordParser parser = new RecordParser(input.file())) {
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
    Path progressFile = getProgressFile(input);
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

  private int countDoneLines(Input input) {
    return Math.clamp(readProgress(getProgressFile(input)), 0, Integer.MAX_VALUE - 1);
  }

  /**
   * Keeps only the last of {@code lines} for each key. Otherwise an interruption could leave an
   * earlier value, which the next run would keep.
   */
  private static void clearReplacedLines(Path file, BitSet lines) {
    // Only the keys whose hashes collide are kept in memory.
    LongStream.Builder hashes = LongStream.builder();
    visitKeys(
        file, lines, (key, line) -> hashes.add((long) computeHash(key) << Integer.SIZE | line));
    long[] sortedHashes = hashes.build().sorted().toArray();
    BitSet collidingLines = new BitSet();
    for (int index = 1; index < sortedHashes.length; index++) {
      if (sortedHashes[index - 1] >> Integer.SIZE == sortedHashes[index] >> Integer.SIZE) {
        collidingLines.set((int) sortedHashes[index - 1]);
        collidingLines.set((int) sortedHashes[index]);
      }
    }
    Map<ByteBuffer, Integer> lastLineByKey = new HashMap<>();
    visitKeys(file, collidingLines, (key, line) -> lastLineByKey.put(ByteBuffer.wrap(key), line));
    lines.andNot(collidingLines);
    lastLineByKey.values().forEach(lines::set);
  }

  private static int computeHash(byte[] key) {
    CRC32C checksum = new CRC32C();
    checksum.update(key);
    return (int) checksum.getValue();
  }

  /** Passes the key and the line number of each record that starts at one of {@code lines}. */
  private static void visitKeys(Path file, BitSet lines, ObjIntConsumer<byte[]> visitor) {
    try (RecordParser parser = new RecordParser(file)) {
      for (Change.Write part;
          (part = parser.readPart()) != null && parser.getLineNumber() < lines.length(); ) {
        if (part.baseKey() == null && lines.get((int) parser.getLineNumber())) {
          visitor.accept(part.key(), (int) parser.getLineNumber());
        }
      }
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  /**
   * Returns the numbers of the lines, up to {@code lineCount}, that start a record whose key does
   * not exist, as after a flush.
   */
  private BitSet findMissingLines(Path file, int lineCount) {
    BitSet missingLines = new BitSet();
    Queue<PendingCheck> checks = new ArrayDeque<>();
    BitSet doneLines = new BitSet();
    doneLines.set(1, lineCount + 1);
    visitKeys(
        file,
        doneLines,
        (key, line) -> {
          checks.add(
              new PendingCheck(line, client.submit(Command.read("EXISTS".getBytes(UTF_8), key))));
          if (checks.size() == MAX_PENDING_CHECK_COUNT) {
            finishCheck(checks.remove(), missingLines);
          }
        });
    checks.forEach(check -> finishCheck(check, missingLines));
    return missingLines;
  }

  private static void finishCheck(PendingCheck check, BitSet missingLines) {
    if (!RecordWriter.waitForReply(check.reply()).equals(new Reply.Int(1))) {
      missingLines.set(check.lineNumber());
    }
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

  /**
   * The name changes with the cluster, the mode and the file's content, so only the same import
   * resumes.
   */
  private Path getProgressFile(Input input) {
    String identity =
        List.of(
                clusterId,
                options.overwrites(),
                input.file().toAbsolutePath().normalize(),
                input.checksum())
            .toString();
    return progressDirectory.resolve(
        "rejoindb-import-" + UUID.nameUUIDFromBytes(identity.getBytes(UTF_8)) + ".progress");
  }
}
