package io.rejoindb.cli.backup;

import static java.util.Objects.requireNonNull;

import io.rejoindb.config.TextFiles;
import io.rejoindb.consensus.model.LogEntry;
import io.rejoindb.consensus.model.LogPosition;
import io.rejoindb.records.keyspace.LoggedState;
import io.rejoindb.server.volume.ArchiveReply;
import io.rejoindb.server.volume.ArchiveRequest;
import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Appends durably to a {@link GroupArchive}. It starts a new segment, and never modifies an earlier
 * one.
 */
final class ArchiveWriter {
  private static final int SEGMENT_BYTES = 8 << 20;

  private final GroupArchive archive;
  private LogPosition position;
  private @Nullable Path segment;
  private long segmentBytes;
  private long coveredMillis;

  ArchiveWriter(GroupArchive archive, LogPosition position) {
    this.archive = archive;
    this.position = position;
  }

  ArchiveRequest createNextRequest() {
    return new ArchiveRequest(archive.historyId(), position);
  }

  /** Appends the reply to {@link #createNextRequest}. It syncs unless more entries are waiting. */
  void appendReply(ArchiveReply reply) throws IOException {
    Path file = segment != null ? segment : createSegment();
    for (LogEntry entry : reply.entries()) {
      if (LoggedState.findOwnership(entry) != null) {
        writeOwnership(entry);
      }
    }
    ArchiveFrame frame =
        new ArchiveFrame(archive.historyId(), position, reply.entries(), reply.coveredMillis());
    byte[] bytes = frame.encode();
    segmentBytes += bytes.length;
    segment = segmentBytes < SEGMENT_BYTES ? file : null;
    try (FileOutputStream output = new FileOutputStream(file.toFile(), true)) {
      output.write(bytes);
      if (segment == null || reply.coveredMillis() != 0) {
        output.getChannel().force(false);
      }
    }
    position = frame.getLastPosition();
    coveredMillis = Math.max(coveredMillis, reply.coveredMillis());
  }

  private Path createSegment() throws IOException {
    Files.createDirectories(archive.getDirectory());
    Path file =
        IntStream.iterate(0, number -> number + 1)
            .mapToObj(number ->
                archive.getFile(
                    position.index(),
                    String.format(Locale.ROOT, "-%06d%s", number, GroupArchive.SEGMENT_SUFFIX)))
            .filter(Files::notExists)
            .findFirst()
            .orElseThrow();
    Files.createFile(file);
    for (Path child = file; !child.equals(archive.backups()); ) {
      child = requireNonNull(child.getParent());
      TextFiles.syncDirectory(child);
    }
    segmentBytes = 0;
    return file;
  }

  private void writeOwnership(LogEntry entry) throws IOException {
    Path temporaryFile = archive.getDirectory().resolve("ownership.partial");
    Files.write(
        temporaryFile,
        new ArchiveFrame(archive.historyId(), position, List.of(entry), coveredMillis).encode(),
        StandardOpenOption.CREATE,
        StandardOpenOption.TRUNCATE_EXISTING,
        StandardOpenOption.SYNC);
    Files.move(
        temporaryFile,
        archive.getFile(entry.index(), GroupArchive.OWNERSHIP_SUFFIX),
        StandardCopyOption.ATOMIC_MOVE);
    TextFiles.syncDirectory(archive.getDirectory());
  }
}
