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
import io.rejoindb.consensus.model.LogEntry;
import io.rejoindb.consensus.model.LogPosition;
import io.rejoindb.consensus.model.MemberKind;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.consensus.model.Membership;
import io.rejoindb.consensus.model.MembershipEntry;
import io.rejoindb.consensus.model.Role;
import io.rejoindb.consensus.model.Seat;
import io.rejoindb.platform.disk.LocalDisk;
import io.rejoindb.storage.ImageImport;
import io.rejoindb.storage.StorageOptions;
import io.rejoindb.storage.Volume;
import io.rejoindb.storage.identity.VolumeOwner;
import io.rejoindb.storage.image.ImageSource;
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
public final class VolumeRestore {
  private VolumeRestore() {}

  /**
   * Creates the volumes of some members of {@code group} in {@code directories}, which must be
   * empty.
   *
   * @param highestEpoch as from {@link BackupEpochs#estimateOriginalEpoch}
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
      // The original has issued further versions of these epochs, so this takes the next.
      History history =
          History.createRestored(Math.max(highestEpoch, store.readVersionEpoch()) + 1, ids);
      for (Map.Entry<MemberName, Path> member : directories.entrySet()) {
        writeVolume(
            store,
            new VolumeOwner(config.getClusterId(), group, member.getKey()),
            member.getValue(),
            history,
            new Membership(seats),
            requireNonNull(generationIds.get(member.getKey())));
      }
    }
  }

  /**
   * Creates a volume in the empty {@code directory}, with the rows of {@code store} and one further
   * entry, which has {@code membership}.
   */
  private static void writeVolume(
      RestoredStore store,
      VolumeOwner owner,
      Path directory,
      History history,
      Membership membership,
      GenerationId generationId)
      throws IOException {
    LogPosition base = store.getPosition();
    LogPosition position = new LogPosition(base.term().next(), base.index().next());
    List<LogEntry> entries = List.of(new MembershipEntry(position, membership));
    try (LocalDisk disk = LocalDisk.lock(Files.createDirectories(directory));
        Volume volume =
            Volume.open(
                disk,
                owner,
                RocksStoreFactory.createOffline(),
                StorageOptions.DEFAULT,
                new SecureRandom())) {
      try (ImageSource image = store.openImage();
          ImageImport staging = volume.getInstaller().beginImport(image)) {
        staging.finish();
      }
      volume.getInstaller().installImage();
      // Applying it replaces the original's membership, with its addresses, in the store.
      volume.appendEntries(entries);
      volume.applyEntries(entries);
      volume.runMaintenance();
      volume.saveState(
          DurableState.EMPTY
              .withHistory(history)
              .withVote(position.term(), null)
              .withNewGeneration(generationId));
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
}
