package io.rejoindb.server.lifecycle;

import io.rejoindb.admin.protocol.ForeignVolume;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.platform.disk.LocalDisk;
import io.rejoindb.platform.disk.VolumeLockedException;
import io.rejoindb.server.ExitCode;
import io.rejoindb.server.node.LifecycleEvent;
import io.rejoindb.storage.identity.IdentityFiles;
import io.rejoindb.storage.identity.VolumeOwner;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** What a process runs while its volume is refused: cores that say so, and perhaps a donor. */
final class RefusedVolume implements AutoCloseable {
  /** Each start of the owner rewrites the identity files, but need not modify their directory. */
  private record DirectoryVersion(
      @Nullable Object fileKey, FileTime modifiedTime, List<Long> identityModifiedMillis) {}

  private final Node node;
  private final Path directory;
  private final Optional<DirectoryVersion> refusedVersion;
  private Optional<DirectoryVersion> latestVersion;
  private final @Nullable DonorOffer offer;

  /** The owner, if it gets no offer. A later {@code group-changes} may list its group. */
  private final @Nullable VolumeOwner unlistedOwner;

  /** Set if the volume was locked or replaced between its refusal and its offer. */
  private boolean offerInterrupted;

  /**
   * Starts the cores. The caller has released the volume's lock.
   *
   * @param owner whose volume it is, if it is known to be another member's
   */
  RefusedVolume(Node node, Path directory, @Nullable VolumeOwner owner) {
    this.node = node;
    this.directory = directory;
    this.refusedVersion = readVersion(directory);
    this.latestVersion = refusedVersion;
    this.unlistedOwner = owner == null || isDataMemberOfCluster(owner) ? null : owner;
    this.offer = owner != null && unlistedOwner == null ? createOffer(owner) : null;
    if (owner != null && !offerInterrupted) {
      node.setForeignVolume(
          new ForeignVolume(
              owner.cluster(), owner.group(), offer == null ? null : offer.describeLogs()));
    }
    for (GroupId group : node.getGroups()) {
      node.getCoreHost()
          .startRefusedCore(
              group,
              node.getOptions().kind(),
              offer == null ? null : offer.getOwner().member(),
              (_, detail) -> node.getSignals().raiseExit(ExitCode.SUPERSEDED, detail));
    }
    if (offer != null) {
      offer.start();
    }
  }

  private @Nullable DonorOffer createOffer(VolumeOwner owner) {
    try {
      DonorOffer created = new DonorOffer(node, directory);
      offerInterrupted = !created.getOwner().equals(owner);
      return offerInterrupted ? null : created;
    } catch (IOException failure) {
      offerInterrupted = failure instanceof VolumeLockedException;
      node.logEvent(LifecycleEvent.LOG_NOT_OFFERED, Supervisor.describeFailure(failure));
      return null;
    }
  }

  private boolean isDataMemberOfCluster(VolumeOwner owner) {
    return owner.cluster().equals(node.getConfig().getClusterId())
        && owner.group() != null
        && node.getAddressBook().getLayout().hasGroup(owner.group());
  }

  /**
   * Returns whether the directory is worth reopening: it has changed, but not since the last call,
   * so that nobody is still copying or deleting files, and it is unlocked.
   */
  boolean checkReplaced() {
    Optional<DirectoryVersion> previousVersion = latestVersion;
    latestVersion = readVersion(directory);
    if (latestVersion.equals(refusedVersion)
        && !offerInterrupted
        && (unlistedOwner == null || !isDataMemberOfCluster(unlistedOwner))
        && (offer == null || !offer.isOutdated())) {
      return false;
    }
    if (offer != null) {
      offer.withdraw();
    }
    node.setForeignVolume(null);
    if (!latestVersion.equals(previousVersion)) {
      return false;
    }
    try {
      LocalDisk.lock(directory).close();
      return true;
    } catch (IOException lockedOrMissing) {
      return false;
    }
  }

  @Override
  public void close() {
    if (offer != null) {
      offer.close();
    }
    node.getCoreHost().stopCores();
    node.setForeignVolume(null);
  }

  private static Optional<DirectoryVersion> readVersion(Path directory) {
    try {
      BasicFileAttributes attributes = Files.readAttributes(directory, BasicFileAttributes.class);
      List<Long> identityTimes =
          IdentityFiles.COPY_NAMES.stream()
              .map(name -> directory.resolve(name).toFile().lastModified())
              .toList();
      return Optional.of(
          new DirectoryVersion(attributes.fileKey(), attributes.lastModifiedTime(), identityTimes));
    } catch (IOException missing) {
      return Optional.empty();
    }
  }
}
