package io.rejoindb.acceptance.feed;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rejoindb.acceptance.fixture.Cli;
import io.rejoindb.acceptance.fixture.Clusters;
import io.rejoindb.backup.export.RecordImport;
import io.rejoindb.backup.export.RecordWriter;
import io.rejoindb.client.Command;
import io.rejoindb.client.Commands;
import io.rejoindb.client.RejoinClient;
import io.rejoindb.config.ClusterLayout;
import io.rejoindb.resp.Reply;
import io.rejoindb.testbed.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** With {@code --overwrite}, the last line of a key prevails, also in a resumed import. */
@Execution(ExecutionMode.CONCURRENT)
class ImportOrderTest {
  private static final String KEY = "order";
  private static final String LINE = "{\"kind\":\"set\",\"key\":\"%s\",\"value\":\"%d\"%s}\n";

  @RegisterExtension final Clusters clusters = new Clusters();
  private LocalCluster cluster;
  private RejoinClient client;
  private Path progressDirectory;
  private Path base;
  private Path patch;

  @BeforeEach
  void startCluster() throws Exception {
    cluster =
        clusters.start(
            clusters.create(new ClusterLayout("orders", 1, 3, 0), 0, Map.of(), Cli.getLauncher()));
    client = clusters.connect(cluster);
    progressDirectory = clusters.createDirectory();
    Path inputDirectory = clusters.createDirectory();
    base = Files.writeString(inputDirectory.resolve("base"), LINE.formatted(KEY, 1, ""));
    patch = Files.writeString(inputDirectory.resolve("patch"), LINE.formatted(KEY, 2, ""));
  }

  @Test
  void repeatedArgumentIsWrittenAgain() throws Exception {
    importFiles(_ -> {}, base, patch, base);

    assertThat(readValue()).isEqualTo(1);
  }

  @Test
  void expiredValueIsNotReplacedByThatOfAnEarlierFile() throws Exception {
    Files.writeString(patch, LINE.formatted(KEY, 2, ",\"expiry\":1000000000000"));

    resumeImportAfter(() -> {});

    assertThat(client.execute(Commands.exists(KEY))).isFalse();
  }

  @Test
  void laterFileIsWrittenAgainAfterAnEarlierOneHasChanged() throws Exception {
    resumeImportAfter(
        () -> Files.writeString(base, LINE.formatted("other", 1, ""), StandardOpenOption.APPEND));

    assertThat(readValue()).isEqualTo(2);
  }

  @Test
  void laterFileIsWrittenAgainAfterTheProgressOfAnEarlierOneIsDeleted() throws Exception {
    // The line count identifies the progress file of base.
    Files.writeString(base, LINE.formatted(KEY, 1, "").repeat(3));

    resumeImportAfter(() -> {
      try (Stream<Path> files = Files.list(progressDirectory)) {
        for (Path file : files.toList()) {
          if (Files.readString(file).equals("3\n")) {
            Files.delete(file);
          }
        }
      }
    });

    assertThat(readValue()).isEqualTo(2);
  }

  /** Few bytes of random scores are much work, so a full window of calls overloads the leader. */
  @Test
  void aLargeSortedSetIsImportedAtTheDefaultRate() throws Exception {
    int memberCount = 500_000;
    Random random = new Random(1);
    String members =
        IntStream.range(0, memberCount)
            .mapToObj(index -> "\"member-%d\":\"%s\"".formatted(index, random.nextDouble()))
            .collect(Collectors.joining(","));
    Path file =
        Files.writeString(
            base.resolveSibling("ranking"),
            "{\"kind\":\"collection\",\"key\":\"ranking\",\"type\":\"zset\",\"fields\":{%s}}"
                .formatted(members));

    Cli.assertSucceeds(
        "import",
        "--config=" + cluster.getConfig().getFile(),
        "--progress-directory=" + progressDirectory,
        file);

    assertThat(client.execute(Command.read("ZCARD".getBytes(UTF_8), "ranking".getBytes(UTF_8))))
        .isEqualTo(Reply.integer(memberCount));
  }

  private interface FileAction {
    void run() throws IOException;
  }

  /** Interrupts an import after {@code patch}, runs {@code action}, and repeats the import. */
  private void resumeImportAfter(FileAction action) throws IOException {
    String lastLine = LINE.formatted("last", 1, "");
    Path last = Files.writeString(base.resolveSibling("last"), lastLine);
    Consumer<String> truncateLastFile =
        _ -> assertThatCode(() -> Files.writeString(last, "{")).doesNotThrowAnyException();
    assertThatThrownBy(() -> importFiles(truncateLastFile, base, patch, last))
        .hasMessageContaining("invalid JSON");
    Files.writeString(last, lastLine);
    action.run();
    importFiles(_ -> {}, base, patch, last);
  }

  private void importFiles(Consumer<String> progress, Path... files) throws IOException {
    var _ =
        new RecordImport(
                client,
                cluster.getConfig().getClusterId(),
                progressDirectory,
                new RecordWriter.Options(true, 1000, 1, progress))
            .importFiles(List.of(files), RecordImport.Resumption.KEEP_DELETED);
  }

  private long readValue() {
    return client.execute(Commands.increment(KEY, 0));
  }
}
