package io.rejoindb.acceptance.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.acceptance.fixture.Cli;
import io.rejoindb.acceptance.fixture.Clusters;
import io.rejoindb.acceptance.fixture.Conditions;
import io.rejoindb.admin.Poller;
import io.rejoindb.client.Command;
import io.rejoindb.client.RejoinClient;
import io.rejoindb.client.Search;
import io.rejoindb.client.SearchResult;
import io.rejoindb.client.SlotKeys;
import io.rejoindb.config.ClusterLayout;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.resp.Reply;
import io.rejoindb.resp.search.IndexCatalog;
import io.rejoindb.resp.search.IndexDefinition;
import io.rejoindb.testbed.cluster.LocalCluster;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A partitioned index on real processes. The simulator's profile LOOKUPS has the faults. */
class PartitionedIndexTest {
  private static final int ORDER_COUNT = 600;

  @RegisterExtension final Clusters clusters = new Clusters();

  @Test
  void lookupsSurviveMovesRestartsRestoresAndImportsAndNeedNoOtherGroup() throws Exception {
    LocalCluster cluster =
        clusters.start(
            clusters.create(new ClusterLayout("orders", 2, 3, 0), 0, Clusters.STABLE_LEADER));
    Path configFile = cluster.getConfig().getFile();
    RejoinClient client = clusters.connect(cluster);
    TextConnection gateway =
        clusters.closeLater(new TextConnection(cluster.startGateway("--timeout=25s")));
    gateway.sendPipeline(listWrites(0, ORDER_COUNT / 2));
    assertThat(
            gateway.call(
                "FT.CREATE orders PREFIX 1 order: SCHEMA tracking TAG PARTITIONED customer TAG PARTITIONED state TAG"))
        .isEqualTo("OK");
    assertThat(gateway.sendPipeline(listWrites(ORDER_COUNT / 2, ORDER_COUNT))).containsOnly("3");
    assertLookups(client);
    checkDirectClient(cluster, gateway);

    Cli.assertSucceeds("move-slots", "--config", configFile, "--slots", "3000-8000", "--to", 1);
    assertLookups(client);
    MemberName wiped = cluster.getLayout().getMemberName(new GroupId(1), 0);
    cluster.kill(List.of(wiped));
    cluster.getVolumes().attachVolume(wiped, cluster.getVolumes().createEmptyVolume(wiped));
    cluster.start(wiped);
    cluster.waitUntilHealthy();
    Cli.assertSucceeds("verify", "--config", configFile);
    Cli.assertSucceeds("verify-lookups", "--config", configFile);

    Path backups = clusters.createDirectory();
    Cli.assertSucceeds("backup", "--config", configFile, "--directory", backups);
    Path export = clusters.createDirectory();
    Cli.assertSucceeds("export", "--config", configFile, "--directory", export);
    assertThat(gateway.sendPipeline("FLUSHALL", "FT.SEARCH orders @tracking:{t1}"))
        .containsExactly("OK", "[0]");
    Cli.assertSucceeds(
        "import",
        "--config",
        configFile,
        "--progress-directory",
        clusters.createDirectory(),
        export);
    cluster.killAll();
    cluster.startAll();
    cluster.waitUntilHealthy();
    assertLookups(client);
    checkVerifier(client, configFile);

    // Group 0 has neither the slot of this record nor that of its tracking number.
    cluster.kill(cluster.getLayout().getMembers(new GroupId(0)));
    assertThat(listKeys(client, "@tracking:{t4}")).containsExactly("order:4");

    assertLookups(clusters.connect(clusters.restore(backups)));
  }

  private static String callLeader(LocalCluster cluster, String command) throws Exception {
    try (TextConnection leader =
        new TextConnection(cluster.getProcess(cluster.waitForLeader(new GroupId(0))))) {
      return leader.call(command);
    }
  }

  private static void checkDirectClient(LocalCluster cluster, TextConnection gateway)
      throws Exception {
    // On a busy machine, the leader can change, and a row can take too long.
    Poller poller = new Poller(LocalCluster.TIMEOUT, _ -> {});
    while (!callLeader(cluster, "HSET order:{b} tracking d1,d2,d3,d4").matches("[01]")) {
      poller.waitFor("a direct write");
    }
    assertThat(
            gateway.sendPipeline(
                "FT.SEARCH orders @tracking:{D3} NOCONTENT",
                "HSET order:{b} tracking d1",
                "FT.SEARCH orders @tracking:{d3}",
                "FT.SEARCH orders @tracking:{d1}",
                "FT.SEARCH orders @tracking:{d1}@state:{new}",
                "DEL order:{b}"))
        .containsExactly(
            "[1, order:{b}]", "0", "[0]", "[1, order:{b}, [tracking, d1]]", "[0]", "1");
  }

  /** Makes a field partitioned without a build, as no {@code FT.*} command can. */
  private static void checkVerifier(RejoinClient client, Path configFile) throws Exception {
    byte[] key = SlotKeys.getKey(0);
    Reply.Array reply =
        (Reply.Array) client.execute(Command.read(encode("RJ.CATALOG"), key, encode("0-0")));
    IndexCatalog catalog = IndexCatalog.decode(((Reply.Bulk) reply.elements().getLast()).toBytes());
    IndexDefinition index = catalog.definitions().getFirst();
    IndexDefinition changed =
        IndexDefinition.parse(
            index.getId(),
            Stream.of((index + " PARTITIONED").split(" ", -1))
                .map(PartitionedIndexTest::encode)
                .toList());
    byte[] changedCatalog = new IndexCatalog(catalog.version() + 1, 0, List.of(changed)).encode();
    client.execute(Command.write(encode("RJ.SETCATALOG"), key, encode("0-0"), changedCatalog));

    assertThat(Cli.run("verify-lookups", "--config", configFile).output())
        .contains("600 of 600 records LACK a row");
  }

  private static String[] listWrites(int first, int end) {
    return IntStream.range(first, end)
        .mapToObj(number ->
            "HSET order:%d tracking t%d customer c%d state new"
                .formatted(number, number, number < 300 ? 0 : number % 10 + 1))
        .toArray(String[]::new);
  }

  private static void assertLookups(RejoinClient client) {
    Conditions.waitUntil("the build", () -> client.getIndexes().getInfo("orders").isComplete());
    for (int number = 0; number < ORDER_COUNT; number += 7) {
      assertThat(listKeys(client, "@tracking:{t" + number + "}"))
          .containsExactly("order:" + number);
    }
    assertThat(listKeys(client, "@tracking:{t1|t2}")).containsExactly("order:1", "order:2");
    assertThat(listKeys(client, "@customer:{c1} @state:{new}")).hasSize(30).isSorted();
    assertThat(listKeys(client, "@customer:{c0}")).hasSize(300);
  }

  private static List<String> listKeys(RejoinClient client, String query) {
    return client
        .getIndexes()
        .search(Search.of("orders", query).withLimit(0, 1_000))
        .hits()
        .stream()
        .map(SearchResult.Hit::key)
        .toList();
  }

  private static byte[] encode(String text) {
    return text.getBytes(UTF_8);
  }
}
