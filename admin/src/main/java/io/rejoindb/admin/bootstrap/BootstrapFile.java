package io.rejoindb.admin.bootstrap;

import io.rejoindb.admin.AdminException;
import io.rejoindb.admin.protocol.Json;
import io.rejoindb.config.ClusterConfig;
import io.rejoindb.config.GroupBatch;
import io.rejoindb.config.TextFiles;
import io.rejoindb.consensus.bootstrap.GroupBootstrap.PlanRecord;
import io.rejoindb.consensus.model.ClusterId;
import io.rejoindb.consensus.model.GroupId;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The one-time bootstrap file, locked against a concurrent {@code init} while it is open. */
public final class BootstrapFile implements AutoCloseable {
  private static final int FORMAT = 1;

  private record Contents(
      int format, ClusterId clusterId, Boolean spent, Map<GroupId, PlanRecord> groups) {}

  private final Path file;
  private final FileChannel lockChannel;
  private final ClusterId clusterId;
  private final Map<GroupId, PlanRecord> planRecords = new TreeMap<>();

  private BootstrapFile(Path file, FileChannel lockChannel, ClusterId clusterId) {
    this.file = file;
    this.lockChannel = lockChannel;
    this.clusterId = clusterId;
  }

  /** Opens the file of {@code batch}; it must be unspent and updatable. */
  public static BootstrapFile open(ClusterConfig config, GroupBatch batch) throws IOException {
    if (!Files.exists(config.getBootstrapFile(batch))) {
      throw new AdminException(
          config.getBootstrapFile(batch)
              + " does not exist; init runs only with the file that config create wrote");
    }
    // Replacing a symbolic link would leave its target unspent.
    Path file = config.getBootstrapFile(batch).toRealPath();
    // The file itself is replaced at each update, so the lock is on a sibling.
    FileChannel lockChannel =
        FileChannel.open(
            file.resolveSibling(".bootstrap.lock"),
            StandardOpenOption.CREATE,
            StandardOpenOption.WRITE);
    try {
      if (lockChannel.tryLock() == null) {
        throw new AdminException("another init is running with " + file);
      }
      BootstrapFile bootstrapFile = new BootstrapFile(file, lockChannel, config.getClusterId());
      bootstrapFile.load();
      bootstrapFile.save(false);
      return bootstrapFile;
    } catch (IOException | RuntimeException e) {
      lockChannel.close();
      throw e;
    }
  }

  public @Nullable PlanRecord findRecord(GroupId group) {
    return planRecords.get(group);
  }

  public boolean isEmpty() {
    return planRecords.isEmpty();
  }

  public void saveRecords(Map<GroupId, PlanRecord> newRecords) throws IOException {
    planRecords.putAll(newRecords);
    save(false);
  }

  public void markSpent() throws IOException {
    save(true);
  }

  @Override
  public void close() throws IOException {
    lockChannel.close();
  }

  public static boolean isUnspent(Path file) {
    return Files.exists(file) && Boolean.FALSE.equals(readContents(file).spent());
  }

  private static Contents readContents(Path file) {
    try {
      return Json.parse(TextFiles.readText(file), Contents.class);
    } catch (IllegalArgumentException e) {
      throw new AdminException(file + ": " + e.getMessage(), e);
    }
  }

  private void load() {
    Contents contents = readContents(file);
    if (contents.format() != FORMAT || contents.spent() == null || contents.groups() == null) {
      throw new AdminException(file + " is not a bootstrap file of format " + FORMAT);
    }
    if (!clusterId.equals(contents.clusterId())) {
      throw new AdminException(
          file + " belongs to cluster " + contents.clusterId() + ", not to " + clusterId);
    }
    if (contents.spent()) {
      throw new AdminException(
          "the cluster is already initialized: "
              + file
              + " is spent, and init never creates a group twice. Nothing was changed; status"
              + " shows what each group needs");
    }
    planRecords.putAll(contents.groups());
  }

  private void save(boolean spent) throws IOException {
    String text = Json.format(new Contents(FORMAT, clusterId, spent, planRecords)) + "\n";
    TextFiles.replaceFile(file, text, TextFiles.OWNER_ONLY);
  }

  /** Returns the added groups that are configured, but whose creation has yet to complete. */
  public static Optional<GroupBatch> findPendingBatch(ClusterConfig config) {
    return config.getLayout().getBatches().stream()
        .skip(1)
        .filter(batch -> isUnspent(config.getBootstrapFile(batch)))
        .findFirst();
  }
}
