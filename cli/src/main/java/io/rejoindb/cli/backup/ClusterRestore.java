package io.rejoindb.cli.backup;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.rejoindb.admin.AdminException;
import io.rejoindb.cli.backup.BackupManifest.GroupBackup;
import io.rejoindb.config.ClusterConfig;
import io.rejoindb.config.ClusterLayout;
import io.rejoindb.config.ConfigCreator;
import io.rejoindb.config.PortableSettings;
import io.rejoindb.config.TextFiles;
import io.rejoindb.consensus.model.DurableState;
import io.rejoindb.consensus.model.Generation;
import io.rejoindb.consensus.model.GenerationId;
import io.rejoindb.consensus.model.History;
import io.rejoindb.consensus.model.HistoryId;
import io.rejoindb.consensus.model.LogPosition;
import io.rejoindb.consensus.model.MemberKind;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.consensus.model.Membership;
import io.rejoindb.consensus.model.MembershipEntry;
import io.rejoindb.consensus.model.Role;
import io.rejoindb.consensus.model.Seat;
import io.rejoindb.records.keyspace.VersionEpochs;
import io.rejoindb.records.store.RocksStoreFactory;
import io.rejoindb.storage.ImageImport;
import io.rejoindb.storage.StorageOptions;
import io.rejoindb.storage.Volume;
import io.rejoindb.storage.disk.LocalDisk;
import io.rejoindb.storage.identity.VolumeOwner;
import io.rejoindb.storage.image.ImageSource;
import io.rejoindb.storage.image.LocalImage;
import io.rejoindb.storage.log.LogRange;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Creates a cluster from a backup, offline: a configuration with a new cluster id and new secrets,
 * and a volume for every data member. Each group gets a new history and a membership of the new
 * volumes, so its first start is an ordinary cold restart. It shares no identity with the original.
 */
public final class ClusterRestore {
  /** The directory, within the new cluster's, that holds a volume for each member name. */
  public static final String VOLUMES_DIRECTORY = "volumes";

  /** The new cluster, and whether the original's settings were known. */
  public record Result(ClusterConfig config, boolean hasOriginalSettings) {}

  private final RandomGenerator random = new SecureRandom();
  private final BackupRepository repository;
  private final String backupName;
  private final ClusterConfig config;

  private ClusterRestore(BackupRepository repository, String backupName, ClusterConfig config) {
    this.repository = repository;
    this.backupName = backupName;
    this.config = config;
  }

  /**
   * Verifies a backup and restores it into {@code target}, which appears only when it is complete.
   *
   * @param backup one backup's directory, or the directory of all to restore the latest
   * @param clusterName null to keep the original's
   * @param settings null to take those of the backup
   */
  public static Result restoreCluster(
      Path backup,
      Path target,
      @Nullable String clusterName,
      @Nullable PortableSettings settings,
      int basePort,
      Consumer<String> progress)
      throws IOException {
    Path partial =
        target.toAbsolutePath().normalize().resolveSibling(target.getFileName() + ".partial");
    for (Path path : List.of(target, partial)) {
      if (Files.exists(path)) {
        throw new AdminException(path + " already exists; restore never overwrites");
      }
    }
    Path source = backup.toRealPath();
    boolean isOneBackup = Files.exists(source.resolve(BackupManifest.FILE_NAME));
    try (BackupRepository repository =
        new BackupRepository(isOneBackup ? requireNonNull(source.getParent()) : source)) {
      String name =
          isOneBackup
              ? String.valueOf(source.getFileName())
              : repository
                  .findLatestName()
                  .orElseThrow(() -> new AdminException(backup + " holds no complete backup"));
      BackupManifest manifest = repository.readManifest(name);
      for (GroupBackup group : manifest.groups()) {
        repository.verifyGroup(name, group);
        progress.accept("Verified group " + group.group() + " of " + name);
      }
      if (settings == null && manifest.settings() != null) {
        settings = new PortableSettings(manifest.settings());
      }
      ClusterLayout layout = renameLayout(manifest.layout(), clusterName);
      ClusterConfig config =
          ConfigCreator.createCluster(
              partial,
              layout,
              ConfigCreator.assignLoopbackAddresses(layout, basePort),
              requireNonNullElse(settings, PortableSettings.RESTRICTIVE).parseValues());
      // The groups exist already, so nothing may ever bootstrap them.
      Files.delete(config.getBootstrapFile());
      ClusterRestore restore = new ClusterRestore(repository, name, config);
      for (GroupBackup group : manifest.groups()) {
        restore.restoreGroup(group, partial.resolve(VOLUMES_DIRECTORY));
        progress.accept("Restored group " + group.group() + " at position " + group.position());
      }
    }
    TextFiles.syncDirectory(partial.resolve(VOLUMES_DIRECTORY));
    TextFiles.syncDirectory(partial);
    Files.move(partial, target);
    TextFiles.syncDirectory(requireNonNull(partial.getParent()));
    return new Result(
        ClusterConfig.load(target.resolve(ClusterConfig.FILE_NAME)), settings != null);
  }

  private static ClusterLayout renameLayout(ClusterLayout layout, @Nullable String name) {
    try {
      return name == null
          ? layout
          : new ClusterLayout(
              name, layout.groupCount(), layout.groupSize(), layout.witnessesPerGroup());
    } catch (IllegalArgumentException invalid) {
      throw new AdminException(String.valueOf(invalid.getMessage()), invalid);
    }
  }

  private void restoreGroup(GroupBackup group, Path volumes) throws IOException {
    List<Seat> seats = new ArrayList<>();
    for (MemberName name : config.getLayout().getMembers(group.group())) {
      Generation generation = new Generation(GenerationId.draw(random), 1);
      seats.add(new Seat(name, MemberKind.DATA, Role.VOTER, generation, false, null, null));
    }
    List<Seat> dataSeats = List.copyOf(seats);
    config
        .getLayout()
        .getWitnesses(group.group())
        .forEach(name -> seats.add(Seat.createAbsent(name, MemberKind.WITNESS)));
    LogPosition position =
        new LogPosition(group.position().term().next(), group.position().index().next());
    MembershipEntry membership = new MembershipEntry(position, new Membership(seats));
    DurableState state =
        DurableState.EMPTY.withHistory(createHistory(group)).withVote(position.term(), null);
    for (Seat seat : dataSeats) {
      VolumeOwner owner = new VolumeOwner(config.getClusterId(), group.group(), seat.name());
      try (LocalDisk disk =
              LocalDisk.lock(Files.createDirectories(volumes.resolve(seat.name().value())));
          Volume volume =
              Volume.open(
                  disk, owner, RocksStoreFactory.createOffline(), StorageOptions.DEFAULT, random)) {
        installCheckpoint(volume, group);
        // Applying it replaces the original's membership, with its addresses, in the store.
        volume.appendEntries(List.of(membership));
        volume.applyEntries(List.of(membership));
        volume.runMaintenance();
        volume.saveState(state.withNewGeneration(requireNonNull(seat.generation()).id()));
      }
    }
  }

  /** The original has issued further versions of the backup's epoch, so this takes the next. */
  private History createHistory(GroupBackup group) throws IOException {
    int epoch =
        VersionEpochs.readEpoch(
            repository.getDisk(), BackupRepository.getGroupDirectory(backupName, group.group()));
    return History.createInitial(HistoryId.draw(random)).advanceToEpoch(epoch + 1, random);
  }

  private void installCheckpoint(Volume volume, GroupBackup group) throws IOException {
    String directory = BackupRepository.getGroupDirectory(backupName, group.group());
    try (ImageSource image =
            new LocalImage(
                repository.getDisk(),
                RocksStoreFactory.createOffline(),
                directory,
                group.historyId(),
                null,
                LogRange.createEmpty(group.position()),
                () -> {});
        ImageImport staging = volume.beginImport(image)) {
      staging.finish();
    }
    volume.installImage();
  }
}
