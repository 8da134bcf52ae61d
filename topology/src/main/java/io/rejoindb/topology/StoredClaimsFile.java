package io.rejoindb.topology;

import io.rejoindb.platform.disk.Disk;
import io.rejoindb.storage.file.ChecksummedFile;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Saves the {@link StoredClaims} of all groups on a volume. Runs on the core thread. */
final class StoredClaimsFile {
  private static final Logger LOG = LoggerFactory.getLogger(StoredClaimsFile.class);
  private static final String FILE_NAME = "slot-claims";
  private static final int FORMAT_VERSION = 1;

  private final Disk disk;
  private final Executor blockingExecutor;

  /** Completes with the entries that were written, or with none after a failure. */
  private CompletableFuture<List<StoredClaims>> lastSave =
      CompletableFuture.completedFuture(List.of());

  StoredClaimsFile(Disk disk, Executor blockingExecutor) {
    this.disk = disk;
    this.blockingExecutor = blockingExecutor;
  }

  /** Returns the entries on {@code disk}, or none if the file is missing or damaged. It blocks. */
  static List<StoredClaims> readEntries(Disk disk) {
    try {
      return Objects.requireNonNullElse(
          getFile(disk).readValue(in -> in.readList(GossipCodec::readStoredClaims)), List.of());
    } catch (IOException e) {
      LOG.warn("ignoring the file {}: {}", FILE_NAME, e.getMessage());
      return List.of();
    }
  }

  boolean isSaving() {
    return !lastSave.isDone();
  }

  /** Saves {@code entries} if they have changed. The future completes when the write has ended. */
  CompletableFuture<?> saveEntries(List<StoredClaims> entries) {
    if (isSaving() || !entries.equals(lastSave.join())) {
      lastSave =
          lastSave
              .thenApplyAsync(_ -> writeEntries(entries), blockingExecutor)
              .exceptionally(_ -> List.of());
    }
    return lastSave;
  }

  private List<StoredClaims> writeEntries(List<StoredClaims> entries) {
    try {
      getFile(disk)
          .writeValue(entries, (out, list) -> out.writeList(list, GossipCodec::writeStoredClaims));
      return entries;
    } catch (IOException e) {
      LOG.warn("cannot write the file {}: {}", FILE_NAME, e.getMessage());
      return List.of();
    }
  }

  private static ChecksummedFile getFile(Disk disk) {
    return new ChecksummedFile(disk, Disk.ROOT, FILE_NAME, FORMAT_VERSION);
  }
}
