package io.rejoindb.backup.restore;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.rejoindb.backup.point.RestorePoint;
import io.rejoindb.config.ClusterConfig;
import io.rejoindb.consensus.model.ClusterId;
import io.rejoindb.consensus.model.DurableState;
import io.rejoindb.consensus.model.Generation;
import io.rejoindb.consensus.model.GenerationId;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.History;
import io.rejoindb.consensus.model.HistoryId;
import io.rejoindb.consensus.model.LogPosition;
import io.rejoindb.consensus.model.MemberKind;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.consensus.model.Membership;
import io.rejoindb.consensus.model.MembershipEntry;
import io.rejoindb.consensus.model.Role;
import io.rejoindb.consensus.model.Seat;
import io.rejoindb.platform.disk.LocalDisk;
import io.rejoindb.records.keyspace.VersionEpochs;
import io.rejoindb.storage.ImageImport;
import io.rejoindb.storage.StorageOptions;
import io.rejoindb.storage.Volume;
import io.rejoindb.storage.identity.VolumeOwner;
import io.rejoindb.storage.image.ImageSource;
import io.rejoindb.storage.image.LocalImage;
import io.rejoindb.storage.log.LogRange;
import io.rejoindb.store.rocks.RocksStoreFactory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * Writes the volumes of a restored group. The group gets a new history and a membership of the new
 * volumes, so its first start is an ordinary cold restart. Their ids derive from the new cluster's
 * random id, so that separate machines agree on them.
 */
final class VolumeRestore {
  private static final String CHECKPOINT_DIRECTORY = "checkpoint";

  private VolumeRestore() {}

  /**
   * Creates the volumes of some members of {@code group} in {@code directories}, which must be
   * empty.
   *
   * @param highestEpoch as from {@link BackupEpochs#findHighestEpoch}
   * @param storeCheck may refuse the restored state before any volume is written
   */
  static void restoreVolumes(
      RestorePoint point,
      int highestEpoch,
      ClusterConfig config,
      GroupId group,
      Map<MemberName, Path> directories,
      Path workDirectory,
      Consumer<RestoredStore> storeCheck)
      throws IOException {
    RandomGenerator ids = createIdGenerator(config.getClusterId(), group);
    Map<MemberName, GenerationId> generationIds = new HashMap<>();
    List<Seat> seats = new ArrayList<>();
    for (MemberName name : config.getLayout().getMembers(group)) {
      Generation generation = new Generation(GenerationId.draw(ids), 1);
      generationIds.put(name, generation.id());
      seats.add(new Seat(name, MemberKind.DATA, Role.VOTER, generation, false, null, null));
    }
    config
        .getLayout()
        .getWitnesses(group)
        .forEach(name -> seats.add(Seat.createAbsent(name, MemberKind.WITNESS)));
    try (RestoredStore store = RestoredStore.open(point, group, workDirectory)) {
      storeCheck.accept(store);
      LogPosition base = store.writeCheckpoint(CHECKPOINT_DIRECTORY);
      LogPosition position = new LogPosition(base.term().next(), base.index().next());
      MembershipEntry membership = new MembershipEntry(position, new Membership(seats));
      // The original has issued further versions of these epochs, so this takes the next.
      int epoch =
          Math.max(highestEpoch, VersionEpochs.readEpoch(store.getDisk(), CHECKPOINT_DIRECTORY))
              + 1;
      History history = History.createRestored(epoch, ids);
      DurableState state = DurableState.EMPTY.withHistory(history).withVote(position.term(), null);
      for (Map.Entry<MemberName, Path> member : directories.entrySet()) {
        VolumeOwner owner = new VolumeOwner(config.getClusterId(), group, member.getKey());
        try (LocalDisk disk = LocalDisk.lock(Files.createDirectories(member.getValue()));
            Volume volume =
                Volume.open(
                    disk,
                    owner,
                    RocksStoreFactory.createOffline(),
                    StorageOptions.DEFAULT,
                    new SecureRandom())) {
          installCheckpoint(volume, store.getDisk(), point.getBackup(group).historyId(), base);
          // Applying it replaces the original's membership, with its addresses, in the store.
          volume.appendEntries(List.of(membership));
          volume.applyEntries(List.of(membership));
          volume.runMaintenance();
          volume.saveState(
              state.withNewGeneration(requireNonNull(generationIds.get(member.getKey()))));
        }
      }
    }
  }

  private static RandomGenerator createIdGenerator(ClusterId clusterId, GroupId group) {
    AtomicLong counter = new AtomicLong();
    return () -> {
      UUID hash =
          UUID.nameUUIDFromBytes(
              (clusterId + "/" + group + "/" + counter.getAndIncrement()).getBytes(UTF_8));
      return hash.getMostSignificantBits() ^ hash.getLeastSignificantBits();
    };
  }

  private static void installCheckpoint(
      Volume volume, LocalDisk source, HistoryId historyId, LogPosition position)
      throws IOException {
    try (ImageSource image =
            new LocalImage(
                source,
                RocksStoreFactory.createOffline(),
                CHECKPOINT_DIRECTORY,
                historyId,
                null,
                LogRange.createEmpty(position),
                () -> {});
        ImageImport staging = volume.getInstaller().beginImport(image)) {
      staging.finish();
    }
    volume.getInstaller().installImage();
  }
}
