package io.rejoindb.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.admin.AdminClient;
import io.rejoindb.config.ClusterConfig;
import io.rejoindb.config.ClusterLayout;
import io.rejoindb.config.ConfigCreator;
import io.rejoindb.consensus.model.GroupId;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Archives a cluster with an added group and an empty address file, so that no group answers. */
class ClusterArchiverTest {
  private static final GroupId ADDED_GROUP = new GroupId(1);

  @TempDir Path directory;
  private ClusterConfig config;
  private Path bootstrapFile;

  @BeforeEach
  void createConfig() throws IOException {
    ClusterLayout layout = new ClusterLayout("orders", 1, 3, 0).withAddedGroups(1);
    config = ConfigCreator.createCluster(directory, layout, Map.of(), Map.of());
    bootstrapFile = config.getBootstrapFile(layout.getBatches().getLast());
    ConfigCreator.createBootstrapFile(bootstrapFile, config.getClusterId());
  }

  @Test
  void recordsAnAddedGroupWhoseBootstrapFileIsSpent() throws Exception {
    Files.writeString(bootstrapFile, Files.readString(bootstrapFile).replace("false", "true"));

    assertThat(runOnePoll().listGroups()).containsExactly(ADDED_GROUP);
  }

  @Test
  @ExpectedToFail(
      value = "An outdated copy of the bootstrap file equals that of an incomplete addition",
      withExceptions = AssertionError.class)
  void recordsAnAddedGroupWhoseBootstrapFileIsOutdated() throws Exception {
    assertThat(runOnePoll().listGroups()).containsExactly(ADDED_GROUP);
  }

  @Test
  @ExpectedToFail(
      value = "Only the bootstrap file shows that an addition is incomplete",
      withExceptions = AssertionError.class)
  void omitsAnIncompleteAdditionWhoseBootstrapFileIsMissing() throws Exception {
    Files.delete(bootstrapFile);

    assertThat(runOnePoll().listGroups()).isEmpty();
  }

  private AddedGroupFiles runOnePoll() throws IOException, InterruptedException {
    Path backups = directory.resolve("backups");
    AtomicBoolean isReload = new AtomicBoolean();
    Supplier<AdminClient> adminOpener =
        () -> {
          if (isReload.getAndSet(true)) {
            throw new CancellationException();
          }
          return AdminClient.open(config);
        };
    try {
      ClusterArchiver.archiveCluster(
          adminOpener,
          backups,
          new ClusterBackup.Options(1, 1 << 20, Duration.ofMinutes(1), _ -> {}));
    } catch (CancellationException _) {
      // adminOpener ends the archiver at the reload that follows its first poll.
    }
    return new AddedGroupFiles(backups, config.getClusterId());
  }
}
