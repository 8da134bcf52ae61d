package io.rejoindb.cli.backup;

import io.netty.channel.Channel;
import io.rejoindb.admin.AdminClient;
import io.rejoindb.admin.AdminException;
import io.rejoindb.admin.operation.RebuildSource;
import io.rejoindb.backup.live.PeerClient;
import io.rejoindb.backup.point.RestorePoint;
import io.rejoindb.backup.restore.AcquiredSlots;
import io.rejoindb.backup.restore.BackupEpochs;
import io.rejoindb.backup.restore.BackupSource;
import io.rejoindb.backup.restore.DamagedArchiveException;
import io.rejoindb.backup.restore.RestoredStore;
import io.rejoindb.config.ClusterConfig;
import io.rejoindb.config.ConfigException;
import io.rejoindb.config.SlotSet;
import io.rejoindb.consensus.model.Address;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.HistoryId;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.consensus.model.LogPosition;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.server.volume.ImageServer;
import io.rejoindb.storage.image.ImageSource;
import io.rejoindb.transport.HandshakeException;
import io.rejoindb.transport.Purpose;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One group's latest backup with all of its archive, replayed in a work directory, and served to a
 * member as a snapshot.
 */
public final class BackupRebuildSource implements RebuildSource, Closeable {
  private final RestoredStore store;
  private final LogPosition position;
  private final int highestEpoch;
  private final String description;
  private final PeerClient peers;
  private final ImageServer imageServer = ImageServer.createForDonor(_ -> openImage());
  private @Nullable MemberName recipient;
  private @Nullable CompletableFuture<Channel> connection;
  private volatile @Nullable Supplier<HistoryId> historyId;

  private BackupRebuildSource(
      ClusterConfig config,
      RestorePoint point,
      RestoredStore store,
      AcquiredSlots acquiredSlots,
      Set<GroupId> damagedGroups)
      throws IOException, DamagedArchiveException {
    this.store = store;
    LogIndex archivedIndex = store.getPosition().index();
    SlotSet addedSlots = acquiredSlots.addSlots(point, store, damagedGroups);
    position = store.getPosition();
    highestEpoch = Math.max(BackupEpochs.findHighestEpoch(point), store.readVersionEpoch());
    description =
        "%s, up to index %s%s"
            .formatted(
                point.describeState(),
                archivedIndex,
                addedSlots.isEmpty()
                    ? ""
                    : ", with the records that slots %s had at their former owners"
                        .formatted(addedSlots));
    peers = new PeerClient(config);
  }

  /**
   * Verifies and replays the backup. Closing the result deletes what this writes in {@code
   * workDirectory}.
   *
   * @param rebuiltGroups all that the command rebuilds
   * @throws ConfigException if the backup is of another cluster
   */
  public static BackupRebuildSource open(
      AdminClient client,
      GroupId group,
      List<GroupId> rebuiltGroups,
      Path backupDirectory,
      Path workDirectory)
      throws IOException {
    ClusterConfig config = client.getConfig();
    try (BackupSource backups = BackupSource.open(backupDirectory)) {
      RestorePoint point = backups.getPoints().selectGroupEnd(group);
      if (!point.manifest().clusterId().equals(config.getClusterId())) {
        throw new ConfigException(
            "backup %s is of cluster %s, but %s describes cluster %s"
                .formatted(
                    point.backupName(),
                    point.manifest().clusterId(),
                    config.getFile(),
                    config.getClusterId()));
      }
      AcquiredSlots acquiredSlots = new AcquiredSlots(client, group, rebuiltGroups, workDirectory);
      for (Set<GroupId> damagedGroups = new HashSet<>(); ; ) {
        try {
          return replayPoint(
              damagedGroups.contains(group) ? point.selectIntactEnd(group) : point,
              acquiredSlots,
              damagedGroups);
        } catch (DamagedArchiveException damage) {
          if (backups.getPoints().backupName() == null) {
            throw new AdminException(
                "%s; to give up the writes from the damage on, pass --from-backup %s"
                    .formatted(damage.getMessage(), backupDirectory.resolve(point.backupName())),
                damage);
          }
          if (!damagedGroups.add(damage.getGroup())) {
            throw new AdminException(String.valueOf(damage.getMessage()), damage);
          }
        }
      }
    }
  }

  private static BackupRebuildSource replayPoint(
      RestorePoint point, AcquiredSlots acquiredSlots, Set<GroupId> damagedGroups)
      throws IOException, DamagedArchiveException {
    RestoredStore store =
        RestoredStore.openComplete(point, acquiredSlots.group(), acquiredSlots.workDirectory());
    try {
      return new BackupRebuildSource(
          acquiredSlots.client().getConfig(), point, store, acquiredSlots, damagedGroups);
    } catch (IOException | DamagedArchiveException | RuntimeException failure) {
      try (store) {
        throw failure;
      }
    }
  }

  @Override
  public LogIndex getIndex() {
    return position.index();
  }

  @Override
  public int getHighestEpoch() {
    return highestEpoch;
  }

  @Override
  public String describeResult() {
    return "from %s. Later writes are lost".formatted(description);
  }

  @Override
  public void offerImage(MemberName name, Address address, Supplier<HistoryId> historyId) {
    if (!name.equals(recipient) || !isConnectionUsable()) {
      this.historyId = historyId;
      recipient = name;
      connection =
          peers
              .connectChannel(Purpose.IMAGE_UPLOAD, name, address)
              .thenApply(channel -> {
                imageServer.accept(channel);
                return channel;
              });
    }
  }

  /** Throws if the member has rejected the handshake, which another attempt would not change. */
  private boolean isConnectionUsable() {
    if (connection != null
        && connection.state() == Future.State.FAILED
        && connection.exceptionNow() instanceof HandshakeException rejected) {
      throw new AdminException(
          "cannot send the backup to %s: %s".formatted(recipient, rejected.getMessage()));
    }
    return connection != null
        && (!connection.isDone()
            || (!connection.isCompletedExceptionally() && connection.resultNow().isActive()));
  }

  private ImageSource openImage() throws IOException {
    return store.openImage(Objects.requireNonNull(historyId).get());
  }

  @Override
  public void close() throws IOException {
    try (store;
        peers) {
      imageServer.close();
    }
  }
}
