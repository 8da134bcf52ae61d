package io.rejoindb.acceptance.upgrade;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.gson.JsonObject;
import io.rejoindb.acceptance.fixture.Cli;
import io.rejoindb.acceptance.fixture.Clusters;
import io.rejoindb.admin.protocol.Json;
import io.rejoindb.config.ClusterConfig;
import io.rejoindb.config.ClusterLayout;
import io.rejoindb.platform.disk.Directories;
import io.rejoindb.testbed.cluster.LocalCluster;
import io.rejoindb.testbed.cluster.LocalOptions;
import io.rejoindb.testbed.cluster.PortRange;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Reads what earlier builds wrote with {@code create_sample.py}: a backup after round 1 of the
 * writes, an archive of rounds 2 and 3 with a slot move between them, and an export of each round.
 * Commit c4fbff9 had only backups, which {@link SampleVolumesTest} restores.
 */
@Execution(ExecutionMode.CONCURRENT)
@ParameterizedClass
@ValueSource(strings = {"ad7e6fde", "4e782122", "0b347471"})
class SampleArchivesTest {
  private static final Path SAMPLE_DIRECTORY = Cli.ROOT.resolve("acceptance/src/test/backups");

  @RegisterExtension final Clusters clusters = new Clusters();
  @Parameter String commit;
  private Path sample;
  private String backupOption;

  @BeforeEach
  void extractSample() throws IOException {
    sample = clusters.createDirectory().resolve("sample");
    try (FileSystem zip = FileSystems.newFileSystem(SAMPLE_DIRECTORY.resolve(commit + ".zip"))) {
      Directories.copyTree(zip.getPath("/"), sample);
    }
    backupOption = "--backup=" + sample.resolve("backups");
  }

  @Test
  void eachPointEqualsTheExportOfThatBuild() throws Exception {
    assertExportEquals(1, backupOption + "/backup-000001");
    assertExportEquals(2, backupOption, "--time=" + Files.readString(sample.resolve("time-2")));
    assertExportEquals(3, backupOption);
  }

  @Test
  void theLatestPointStartsAsACluster() throws Exception {
    Path directory = sample.resolveSibling("restored");
    int basePort = clusters.closeLater(PortRange.reserve(32)).getBasePort();
    Cli.assertSucceeds(
        "restore", backupOption, "--directory=" + directory, "--base-port=" + basePort);
    ClusterConfig config = ClusterConfig.load(directory.resolve(ClusterConfig.FILE_NAME));
    LocalCluster cluster =
        clusters.closeLater(
            LocalCluster.open(config, LocalOptions.create(Cli.getLauncher(), directory)));
    cluster.startAll();
    cluster.waitUntilHealthy();

    assertExportEquals(3, "--config=" + config.getFile());
  }

  @Test
  void theExportIsImported() throws Exception {
    LocalCluster cluster =
        clusters.start(clusters.create(new ClusterLayout("orders", 1, 3, 0), 0, Map.of()));
    String configOption = "--config=" + cluster.getConfig().getFile();

    Cli.assertSucceeds(
        "import", configOption, "--progress-directory=" + sample, sample.resolve("export-3"));

    assertExportEquals(3, configOption);
  }

  private void assertExportEquals(int roundNumber, String... options) throws Exception {
    Path directory = clusters.createDirectory();
    Cli.assertSucceeds(
        Stream.concat(Stream.of("export", "--directory=" + directory), Stream.of(options))
            .toArray());
    Map<String, JsonObject> expected = readRecords(sample.resolve("export-" + roundNumber));
    assertThat(expected).hasSize(8 + 4 * roundNumber);
    assertThat(readRecords(directory)).isEqualTo(expected);
  }

  /** Joins the lines of each hash, and omits the versions. */
  private static Map<String, JsonObject> readRecords(Path export) throws IOException {
    Map<String, JsonObject> records = new TreeMap<>();
    for (Path file : Directories.listTree(export)) {
      for (String line :
          file.toString().endsWith(".jsonl") ? Files.readAllLines(file) : List.<String>of()) {
        JsonObject json = Json.parse(line, JsonObject.class);
        json.remove("version");
        json.remove("more");
        JsonObject first = records.putIfAbsent(json.get("key").getAsString(), json);
        if (first != null) {
          first.getAsJsonObject("fields").asMap().putAll(json.getAsJsonObject("fields").asMap());
        }
      }
    }
    return records;
  }
}
