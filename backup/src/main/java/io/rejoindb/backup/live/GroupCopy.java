package io.rejoindb.backup.live;

import static java.util.Objects.requireNonNullElse;

import io.rejoindb.backup.repository.BackupManifest.BackupFile;
import io.rejoindb.backup.repository.BackupManifest.GroupBackup;
import io.rejoindb.backup.repository.BackupRepository;
import io.rejoindb.config.SlotOwnership;
import io.rejoindb.config.SlotRange;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.History;
import io.rejoindb.consensus.model.LogPosition;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.platform.disk.CorruptDataException;
import io.rejoindb.platform.disk.Disk;
import io.rejoindb.platform.disk.LocalDisk;
import io.rejoindb.records.keyspace.LoggedState;
import io.rejoindb.records.keyspace.VersionEpochs;
import io.rejoindb.storage.StorageOptions;
import io.rejoindb.storage.image.CheckpointCopier;
import io.rejoindb.storage.image.ImageFile;
import io.rejoindb.storage.image.ImageSource;
import io.rejoindb.storage.image.ImageUnavailableException;
import io.rejoindb.store.rocks.RocksStoreFactory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Copies one group's image into the partial backup.
 *
 * @param disk that of {@code repository}
 * @param previousName the backup that {@code previous} is part of
 */
record GroupCopy(
    BackupRepository repository,
    LocalDisk disk,
    GroupId group,
    List<SlotRange> initialSlots,
    String previousName,
    @Nullable GroupBackup previous) {
  /**
   * Copies and verifies {@code image}, linking the files that the previous backup has.
   *
   * @param history that of {@code image}
   * @param archiveBranch the latest {@link GroupArchive#branch} before {@code image} was created
   * @param onTransfer receives the byte count of each chunk
   */
  GroupBackup copyImage(
      ImageSource image,
      MemberName source,
      History history,
      long archiveBranch,
      LongConsumer onTransfer)
      throws IOException {
    long startMillis = System.currentTimeMillis();
    String directory = BackupRepository.getGroupDirectory(BackupRepository.PARTIAL_NAME, group);
    disk.createDirectory(directory);
    deleteLinkedFiles(directory);
    CheckpointCopier copier =
        new CheckpointCopier(image, disk, directory, StorageOptions.DEFAULT.imageChunkBytes());
    for (ImageFile file : image.getManifest().files()) {
      linkIfUnchanged(copier, directory, file);
      while (!copier.isComplete() && copier.getCurrentFile().equals(file)) {
        long earlierBytes = copier.getTransferredBytes();
        copier.copyNextChunk();
        onTransfer.accept(copier.getTransferredBytes() - earlierBytes);
      }
    }
    LogPosition position = verifyCopy(image, directory);
    if (!position.equals(image.getManifest().log().base())) {
      throw new CorruptDataException(
          "the copy is at " + position + ", not at " + image.getManifest().log().base());
    }
    if (!VersionEpochs.hasEnteredHistory(history, disk, directory)) {
      throw new ImageUnavailableException(source + " has not applied the start of its history yet");
    }
    List<BackupFile> files = new ArrayList<>();
    for (ImageFile file : ImageFile.listFiles(disk, directory)) {
      // A linked file is hashed too, because the previous manifest may be damaged.
      String sha256 = repository.computeSha256(Disk.join(directory, file.name()));
      files.add(new BackupFile(file.name(), file.sizeBytes(), sha256));
    }
    return new GroupBackup(
        group,
        source,
        image.getManifest().historyId(),
        position,
        LoggedState.readMark(disk, directory),
        archiveBranch,
        VersionEpochs.readEpoch(disk, directory),
        Math.max(startMillis, LoggedState.readClockMillis(disk, directory)),
        requireNonNullElse(
            LoggedState.findOwnership(disk, directory), SlotOwnership.createInitial(initialSlots)),
        copier.getTransferredBytes(),
        files);
  }

  private LogPosition verifyCopy(ImageSource image, String directory) throws IOException {
    try {
      return RocksStoreFactory.createOffline().verify(disk, directory).position();
    } catch (CorruptDataException corrupt) {
      image.verifyFiles();
      throw corrupt;
    }
  }

  /** Resuming an interrupted copy writes in place, which must not reach an earlier backup. */
  private void deleteLinkedFiles(String directory) throws IOException {
    for (String name : disk.list(directory)) {
      Path file = disk.resolve(Disk.join(directory, name));
      if ((Integer) Files.getAttribute(file, "unix:nlink") > 1) {
        Files.delete(file);
      }
    }
  }

  private void linkIfUnchanged(CheckpointCopier copier, String directory, ImageFile file)
      throws IOException {
    BackupFile saved = previous == null ? null : previous.findFile(file).orElse(null);
    String savedPath =
        Disk.join(BackupRepository.getGroupDirectory(previousName, group), file.name());
    // The comparison reads the saved file, so damage to it is not inherited.
    if (saved == null
        || disk.resolve(savedPath).toFile().length() != file.sizeBytes()
        || file.sizeBytes() == 0
        || !copier.isCurrentFileAt(savedPath)) {
      return;
    }
    Path link = disk.resolve(Disk.join(directory, file.name()));
    Files.deleteIfExists(link);
    Files.createLink(link, disk.resolve(savedPath));
    copier.skipCurrentFile();
  }
}
