package io.rejoindb.backup.restore;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.rejoindb.admin.AdminException;
import io.rejoindb.admin.Parallel;
import io.rejoindb.backup.point.OwnerAlignment;
import io.rejoindb.backup.point.RestorePoint;
import io.rejoindb.config.ClusterConfig;
import io.rejoindb.config.ClusterLayout;
import io.rejoindb.config.ConfigCreator;
import io.rejoindb.config.PortableSettings;
import io.rejoindb.config.SlotSet;
import io.rejoindb.config.TextFiles;
import io.rejoindb.config.ballot.BallotGoal;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.platform.disk.Directories;
import io.rejoindb.platform.disk.PrivateFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Creates a cluster from a backup, offline: a configuration with a new cluster id and new secrets,
 * and a volume for every data member. It shares no identity with the original.
 */
public final class ClusterRestore {
  /** The directory, within the new cluster's, that holds a volume for each member name. */
  public static final String VOLUMES_DIRECTORY = "volumes";

  /**
   * How the new cluster is created.
   *
   * @param clusterName null to keep the original's
   * @param settings null to take those of the backup
   * @param writesVolumes false to leave them to {@link MemberRestore}
   * @param parallelism how many groups are restored at once
   */
  public record Options(
      @Nullable String clusterName,
      @Nullable PortableSettings settings,
      int basePort,
      boolean writesVolumes,
      int parallelism,
      Consumer<String> progress) {}

  /** The new cluster, its state, and whether the original's settings were known. */
  public record Result(ClusterConfig config, RestorePoint point, boolean hasOriginalSettings) {}

  private ClusterRestore() {}

  /** Verifies and restores a point into {@code target}, which appears only when it is complete. */
  public static Result restoreCluster(RestorePoint requestedPoint, Path target, Options options)
      throws IOException {
    PrivateFiles.restrictUmask();
    Path partial =
        target.toAbsolutePath().normalize().resolveSibling(target.getFileName() + ".partial");
    for (Path path : List.of(target, partial)) {
      if (Files.exists(path)) {
        throw new AdminException(path + " already exists; restore never overwrites");
      }
    }
    RestorePoint point = OwnerAlignment.alignPoint(requestedPoint, SlotSet.ALL, List.of());
    PortableSettings settings = options.settings();
    if (settings == null && point.manifest().settings() != null) {
      settings = new PortableSettings(point.manifest().settings());
    }
    ClusterLayout layout = renameLayout(addRemovedGroups(point), options.clusterName());
    try {
      ClusterConfig config =
          ConfigCreator.createCluster(
              partial,
              layout,
              ConfigCreator.assignLoopbackAddresses(layout, options.basePort()),
              requireNonNullElse(settings, PortableSettings.RESTRICTIVE).parseValues());
      // The groups exist already, so nothing may ever bootstrap them.
      Files.delete(config.getBootstrapFile());
      if (options.writesVolumes()) {
        writeVolumes(point, config, partial, options);
      } else {
        MemberRestore.writePlan(point, config);
      }
      TextFiles.syncDirectory(partial);
      Files.move(partial, target);
    } finally {
      if (Files.exists(partial)) {
        Directories.deleteTree(partial);
      }
    }
    TextFiles.syncDirectory(requireNonNull(partial.getParent()));
    return new Result(
        ClusterConfig.load(target.resolve(ClusterConfig.FILE_NAME)), point, settings != null);
  }

  private static void writeVolumes(
      RestorePoint point, ClusterConfig config, Path directory, Options options)
      throws IOException {
    int highestEpoch = BackupEpochs.estimateOriginalEpoch(point);
    Path volumes = Files.createDirectory(directory.resolve(VOLUMES_DIRECTORY));
    var _ =
        Parallel.map(
            config.getLayout().getGroups(),
            options.parallelism(),
            group -> {
              Map<MemberName, Path> directories =
                  config.getLayout().getMembers(group).stream()
                      .collect(
                          Collectors.toMap(name -> name, name -> volumes.resolve(name.value())));
              try {
                VolumeRestore.restoreVolumes(
                    point, highestEpoch, config, group, directories, directory, _ -> {});
              } catch (IOException failure) {
                throw new UncheckedIOException(failure);
              }
              options.progress().accept("Restored group " + group);
              return group;
            });
    TextFiles.syncDirectory(volumes);
  }

  /**
   * Returns the layout of the backup, and as removed groups those that were added later and have no
   * slots. A configuration that lacks a group which a log names counts as outdated.
   */
  private static ClusterLayout addRemovedGroups(RestorePoint point) throws IOException {
    ClusterLayout layout = point.manifest().layout();
    int firstId = layout.getGroupIdLimit();
    int idLimit = firstId;
    for (GroupId group : layout.getGroups()) {
      idLimit = Math.max(idLimit, BallotGoal.findIdLimit(point.readOwnership(group)));
    }
    for (int id = firstId; id < idLimit; id++) {
      layout = layout.withAddedGroups(1).withoutGroup(new GroupId(id));
    }
    return layout;
  }

  private static ClusterLayout renameLayout(ClusterLayout layout, @Nullable String name) {
    try {
      return new ClusterLayout(
          requireNonNullElse(name, layout.name()),
          layout.initialGroupCount(),
          layout.groupSize(),
          layout.witnessesPerGroup(),
          layout.changes());
    } catch (IllegalArgumentException invalid) {
      throw new AdminException(String.valueOf(invalid.getMessage()), invalid);
    }
  }
}
