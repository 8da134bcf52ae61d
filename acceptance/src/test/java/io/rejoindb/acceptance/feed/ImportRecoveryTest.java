package io.rejoindb.acceptance.feed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rejoindb.acceptance.fixture.Cli;
import io.rejoindb.acceptance.fixture.Clusters;
import io.rejoindb.backup.export.RecordImport;
import io.rejoindb.backup.export.RecordWriter;
import io.rejoindb.config.ClusterLayout;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.testbed.cluster.LocalCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A forced recovery of a group that owned none of an import's slots when that began. */
class ImportRecoveryTest {
  private static final GroupId TARGET = new GroupId(1);

  @RegisterExtension final Clusters clusters = new Clusters();

  @Test
  void importFailsIfItsSlotHasMovedToAGroupThatIsRebuilt() throws Exception {
    LocalCluster cluster =
        clusters.start(
            clusters.create(new ClusterLayout("orders", 2, 3, 0), 0, Clusters.STABLE_LEADER));
    Path directory = clusters.createDirectory();
    // The tag {b} is in slot 3300, of group 0.
    String line = "{\"kind\":\"set\",\"key\":\"{b}%d\",\"value\":\"1\"}\n";
    List<Path> files =
        List.of(
            Files.writeString(directory.resolve("first"), line.formatted(1)),
            Files.writeString(directory.resolve("second"), line.formatted(2)));
    RecordWriter.Options options =
        new RecordWriter.Options(
            false,
            1000,
            1,
            message -> {
              if (message.startsWith("Importing " + files.getLast())) {
                assertThatCode(() -> moveAndLoseSlot(cluster)).doesNotThrowAnyException();
              }
            });
    RecordImport recordImport =
        new RecordImport(
            clusters.connect(cluster), cluster.getConfig().getClusterId(), directory, options);

    for (RecordImport.Resumption resumption :
        List.of(RecordImport.Resumption.CHECK_KEYS, RecordImport.Resumption.KEEP_DELETED)) {
      assertThatThrownBy(() -> recordImport.importFiles(files, resumption))
          .hasMessageContainingAll("was force-recovered", "--restart");
    }
  }

  private static void moveAndLoseSlot(LocalCluster cluster) throws Exception {
    String configOption = "--config=" + cluster.getConfig().getFile();
    Cli.assertSucceeds("move-slots", configOption, "--slots=3300", "--to=1");
    List<MemberName> members = cluster.getLayout().getMembers(TARGET);
    cluster.kill(members);
    for (MemberName name : members) {
      cluster.getVolumes().attachVolume(name, cluster.getVolumes().createEmptyVolume(name));
    }
    cluster.start(members);
    for (MemberName name : members) {
      cluster.getProcess(name).waitForEvent("GENERATION_OPENED", LocalCluster.TIMEOUT);
    }
    assertThat(
            Cli.assertSucceeds(
                "force-recover", configOption, "--group=1", "--accept-data-loss", "--empty"))
        .contains("EMPTY");
  }
}
