package io.rejoindb.acceptance.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.acceptance.clients.ClientLibrary;
import io.rejoindb.acceptance.fixture.Cli;
import io.rejoindb.acceptance.fixture.Clusters;
import io.rejoindb.acceptance.fixture.Conditions;
import io.rejoindb.admin.Poller;
import io.rejoindb.client.Command;
import io.rejoindb.client.Commands;
import io.rejoindb.client.IndexSchema;
import io.rejoindb.client.RejoinClient;
import io.rejoindb.client.Search;
import io.rejoindb.client.SearchResult;
import io.rejoindb.config.ClusterLayout;
import io.rejoindb.consensus.model.Address;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.resp.StagingKeys;
import io.rejoindb.resp.search.IndexCatalog;
import io.rejoindb.resp.search.IndexDefinition;
import io.rejoindb.resp.search.IndexField;
import io.rejoindb.testbed.cluster.LocalCluster;
import io.rejoindb.testbed.cluster.ServerProcess;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import redis.clients.jedis.DefaultJedisClientConfig;
import redis.clients.jedis.RedisProtocol;
import redis.clients.jedis.args.SortingOrder;
import redis.clients.jedis.search.Document;
import redis.clients.jedis.search.FTCreateParams;
import redis.clients.jedis.search.FTSearchParams;
import redis.clients.jedis.search.schemafields.NumericField;
import redis.clients.jedis.search.schemafields.TagField;

/** Secondary indexes on real processes. The simulator's profile INDEXES has the faults. */
class IndexTest {
  private static final int ORDER_COUNT = 1_500;
  private static final Search LATE_ORDERS =
      Search.of("orders", "@state:{shipped} @deadline:[-inf ($now]")
          .withParameter("now", 1_000)
          .sortDescending("deadline")
          .withLimit(2, 300);

  @RegisterExtension final Clusters clusters = new Clusters();

  @Test
  void commandsWorkThroughGatewaysAndLibraries() throws Exception {
    LocalCluster cluster = startCluster();
    ServerProcess gateway = cluster.startGateway("--timeout=25s");
    TextConnection client = connect(gateway);

    checkCommands(client);
    checkErrors(client, connect(cluster.getProcess(cluster.waitForLeader(new GroupId(0)))));
    checkNamespace(connect(cluster.startGateway("--timeout=25s", "--namespace", "shop")), client);
    checkInterruptedCreation(clusters.connect(cluster), client);
    for (RedisProtocol protocol : RedisProtocol.values()) {
      checkJedis(gateway.getAddress(), protocol);
    }
    runProgram(ClientLibrary.createPythonCommand("search.py"), gateway);
    runProgram(ClientLibrary.createNodeCommand("search.js", "node-redis"), gateway);
  }

  @Test
  void indexSurvivesNewGroupsMovesRestartsSnapshotsBackupsAndImports() throws Exception {
    LocalCluster cluster = startCluster();
    RejoinClient client = clusters.connect(cluster);
    Path configFile = cluster.getConfig().getFile();
    writeOrders(client, 0, ORDER_COUNT / 2);
    IndexSchema schema = IndexSchema.of("orders", "order:").withTag("state").withNumber("deadline");
    assertThat(client.getIndexes().create(schema)).isTrue();
    assertThat(client.getIndexes().create(schema)).isFalse();
    writeOrders(client, ORDER_COUNT / 2, ORDER_COUNT);
    assertLateOrders(client);

    Cli.assertSucceeds("move-slots", "--config", configFile, "--slots", "3000-8000", "--to", 1);
    assertLateOrders(client);
    MemberName wiped = cluster.getLayout().getMemberName(new GroupId(1), 0);
    cluster.kill(List.of(wiped));
    cluster.getVolumes().attachVolume(wiped, cluster.getVolumes().createEmptyVolume(wiped));
    cluster.start(wiped);
    cluster.waitUntilHealthy();
    cluster.killAll();
    cluster.startAll();
    cluster.waitUntilHealthy();
    Cli.assertSucceeds("verify", "--config", configFile);
    assertLateOrders(client);

    Path backups = clusters.createDirectory();
    Cli.assertSucceeds("backup", "--config", configFile, "--directory", backups);
    Path export = clusters.createDirectory();
    Cli.assertSucceeds("export", "--config", configFile, "--directory", export);
    assertThat(connect(cluster.startGateway("--timeout=25s")).call("FLUSHALL")).isEqualTo("OK");
    assertThat(client.getIndexes().search(LATE_ORDERS).totalCount()).isZero();
    Cli.assertSucceeds(
        "import",
        "--config",
        configFile,
        "--progress-directory",
        clusters.createDirectory(),
        export);
    assertLateOrders(client);
    assertThat(client.getIndexes().drop("orders")).isTrue();
    assertThat(client.getIndexes().drop("orders")).isFalse();
    Cli.assertSucceeds("verify", "--config", configFile);

    assertLateOrders(clusters.connect(clusters.restore(backups)));
  }

  @Test
  void importCreatesTheIndexesOfAnExport() throws Exception {
    LocalCluster source = startCluster();
    RejoinClient sourceClient = clusters.connect(source);
    writeOrders(sourceClient, 0, ORDER_COUNT);
    for (IndexSchema schema :
        List.of(
            IndexSchema.of("orders", "order:").withTag("state").withNumber("deadline"),
            IndexSchema.of("notes").withTag("note"),
            IndexSchema.of("dropped").withTag("state"))) {
      assertThat(sourceClient.getIndexes().create(schema)).isTrue();
    }
    assertThat(sourceClient.getIndexes().drop("dropped")).isTrue();
    byte[] stagingKey = StagingKeys.createKey(0);
    sourceClient.execute(
        Command.write(
            "HSET".getBytes(UTF_8), stagingKey, "note".getBytes(UTF_8), "staged".getBytes(UTF_8)));
    assertThat(sourceClient.getIndexes().search(Search.of("notes", "@note:{staged}")).totalCount())
        .isZero();
    Path export = clusters.createDirectory();
    Cli.assertSucceeds("export", "--config", source.getConfig().getFile(), "--directory", export);
    LocalCluster target = startCluster();
    RejoinClient client = clusters.connect(target);
    assertThat(client.getIndexes().create(IndexSchema.of("notes").withNumber("note"))).isTrue();
    Object[] importArguments = {
      "import",
      "--config",
      target.getConfig().getFile(),
      "--progress-directory",
      clusters.createDirectory(),
      export
    };
    Path indexFile = export.resolve("indexes.json");
    String definitions = Files.readString(indexFile);

    for (String invalidText : List.of("{}", definitions.replace("NUMERIC", "TEXT"))) {
      Files.writeString(indexFile, invalidText);
      Cli.Result refusal = Cli.run(importArguments);
      assertThat(refusal.exitCode()).isEqualTo(2);
      assertThat(refusal.errorOutput()).contains(indexFile.toString());
      assertThat(client.execute(Commands.getRecord("order:1"))).isEmpty();
    }
    Files.writeString(indexFile, "\uFEFF" + definitions.replace("\n", "\r\n"));
    Cli.Result result = Cli.run(importArguments);

    assertThat(result.exitCode()).as(result.toString()).isZero();
    assertThat(result.errorOutput()).contains("Created index orders", "Kept index notes");
    assertThat(client.getIndexes().listNames()).containsExactlyInAnyOrder("orders", "notes");
    assertThat(client.getIndexes().getInfo("notes").fields())
        .extracting(IndexField::type)
        .containsExactly(IndexField.Type.NUMERIC);
    assertLateOrders(client);
    Cli.Result repetition = Cli.run(importArguments);
    assertThat(repetition.exitCode()).isZero();
    assertThat(repetition.errorOutput()).doesNotContain("index orders");
  }

  private static void checkCommands(TextConnection client) throws IOException {
    client.sendPipeline(
        "HSET {a}1 state New due 5", "HSET {b}2 state new,late due -1", "HSET x state new");
    assertThat(
            client.sendPipeline(
                "FT.CREATE i ON HASH PREFIX 2 {a} {b} SCHEMA state TAG due AS d NUMERIC SORTABLE",
                "FT.CREATE i SCHEMA state TAG",
                "HSET {a}3 state late"))
        .containsExactly("OK", "ERR Index already exists", "1");
    waitForBuild(client, "i");

    assertThat(
            client.sendPipeline(
                "FT.SEARCH i @state:{new} SORTBY d",
                "FT.SEARCH i * SORTBY d DESC NOCONTENT",
                "FT.SEARCH i @state:{late|new} RETURN 4 d state AS s LIMIT 1 5",
                "FT.SEARCH i @state:{late}@d:[-1]",
                "FT.SEARCH i * LIMIT 0 0",
                "FT._LIST"))
        .containsExactly(
            "[2, {b}2, [state, new,late, due, -1], {a}1, [state, New, due, 5]]",
            "[3, {a}1, {b}2, {a}3]",
            "[3, {a}3, [s, late], {b}2, [d, -1, s, new,late]]",
            "[1, {b}2, [state, new,late, due, -1]]",
            "[3]",
            "[i]");
    assertThat(client.call("FT.INFO i")).contains("num_docs, 3, indexing, 0, percent_indexed, 1");
  }

  private static void checkErrors(TextConnection client, TextConnection replica)
      throws IOException {
    assertThat(client.call("FT.SEARCH j *")).startsWith("ERR Unknown index name 'j'");
    assertThat(client.call("FT.SEARCH i word")).contains("full text");
    assertThat(client.call("FT.SEARCH i * SORTBY due")).contains("has no field 'due'");
    assertThat(client.call("FT.SEARCH i * LIMIT 1 10000")).contains("from 0 to 9999");
    assertThat(client.call("FT.SEARCH i * WITHSCORES")).contains("unsupported option");
    assertThat(client.call("FT.AGGREGATE i *")).contains("out of scope");
    assertThat(client.call("FT.DROPINDEX i DD")).contains("never deletes the records");
    assertThat(client.sendPipeline("MULTI", "FT._LIST", "DISCARD").get(1)).contains("not allowed");
    assertThat(replica.call("FT.SEARCH i *")).contains("send it to a gateway");
  }

  private static void checkNamespace(TextConnection client, TextConnection outside)
      throws IOException {
    assertThat(
            client.sendPipeline("FT._LIST", "HSET {b}9 state new", "FT.CREATE i SCHEMA state TAG"))
        .containsExactly("[]", "1", "OK");
    waitForBuild(client, "i");
    assertThat(client.sendPipeline("FT.SEARCH i *", "SELECT 1", "FT._LIST"))
        .containsExactly("[1, {b}9, [state, new]]", "OK", "[]");
    assertThat(outside.sendPipeline("FT.DROPINDEX i", "FT._LIST", "FT.DROPINDEX {shop}:0:i"))
        .containsExactly("OK", "[{shop}:0:i]", "OK");
  }

  /** Only the group of key {@code a} has the latest catalog, as after a rebuild of the other. */
  private static void checkInterruptedCreation(RejoinClient router, TextConnection client)
      throws IOException {
    IndexDefinition definition =
        IndexDefinition.parse(1, encodeWords("j PREFIX 2 {a} {b} SCHEMA state TAG"));
    List<byte[]> words = new ArrayList<>(encodeWords("RJ.SETCATALOG a 0-16383"));
    words.add(new IndexCatalog(1_000, 0, List.of(definition)).encode());
    router.execute(Command.write(words.toArray(byte[][]::new)));

    Poller poller = new Poller(LocalCluster.TIMEOUT, _ -> {});
    String query = "FT.SEARCH j @state:{new} NOCONTENT";
    String reply = client.call(query);
    while (reply.startsWith("INDEXBUILDING")) {
      poller.waitFor("the index to reach the other group");
      reply = client.call(query);
    }
    assertThat(reply).isEqualTo("[2, {a}1, {b}2]");
    assertThat(client.call("FT.DROPINDEX j")).isEqualTo("OK");
  }

  private static List<byte[]> encodeWords(String text) {
    return Stream.of(text.split(" ", -1)).map(word -> word.getBytes(UTF_8)).toList();
  }

  private static void checkJedis(Address gateway, RedisProtocol protocol) {
    try (var jedis =
        redis.clients.jedis.RedisClient.builder()
            .hostAndPort(gateway.host(), gateway.port())
            .clientConfig(
                DefaultJedisClientConfig.builder()
                    .protocol(protocol)
                    .timeoutMillis((int) LocalCluster.TIMEOUT.toMillis())
                    .build())
            .build()) {
      jedis.ftCreate(
          "jedis",
          FTCreateParams.createParams().prefix("{a}", "{b}"),
          TagField.of("state"),
          NumericField.of("due").sortable());
      Conditions.waitUntil("the build", () -> jedis.ftInfo("jedis").get("indexing").equals(0L));

      List<Document> documents =
          jedis
              .ftSearch(
                  "jedis",
                  "@state:{$state}",
                  FTSearchParams.searchParams()
                      .addParam("state", "new")
                      .sortBy("due", SortingOrder.ASC))
              .getDocuments();

      assertThat(documents)
          .extracting(document -> document.getId() + "=" + document.getString("due"))
          .containsExactly("{b}2=-1", "{a}1=5");
      assertThat(jedis.ftList()).containsExactly("jedis");
      assertThat(jedis.ftDropIndex("jedis")).isEqualTo("OK");
    }
  }

  private void runProgram(Stream<String> command, ServerProcess gateway) throws Exception {
    Process process =
        new ProcessBuilder(
                Stream.concat(command, Stream.of(gateway.getAddress().toString())).toList())
            .redirectErrorStream(true)
            .start();
    clusters.closeLater(process::destroyForcibly);
    assertThat(process.getInputStream()).hasContent("passed");
  }

  private static void waitForBuild(TextConnection client, String name) throws IOException {
    Poller poller = new Poller(LocalCluster.TIMEOUT, _ -> {});
    while (!client.call("FT.INFO " + name).contains("indexing, 0")) {
      poller.waitFor("the build of index " + name);
    }
  }

  /**
   * Every tenth order has a row for each field, and every hundredth is too large for index rows.
   */
  private static void writeOrders(RejoinClient client, int first, int end) {
    IntStream.range(first, end)
        .mapToObj(number ->
            client.submit(
                Commands.setTextFields(
                    "order:" + number,
                    Map.of(
                        "state",
                            (number % 2 == 0 ? "shipped" : "new")
                                + (number % 100 == 0 ? ",x".repeat(1_000) : ""),
                        "deadline", String.valueOf(number),
                        "note", "n".repeat(number % 10 == 0 ? 3_000 : 1)))))
        .toList()
        .forEach(CompletableFuture::join);
  }

  private static void assertLateOrders(RejoinClient client) {
    Conditions.waitUntil("the build", () -> client.getIndexes().getInfo("orders").isComplete());
    SearchResult result = client.getIndexes().search(LATE_ORDERS);

    assertThat(client.getIndexes().getInfo("orders").recordCount()).hasValue(ORDER_COUNT);
    assertThat(result.totalCount()).isEqualTo(500);
    assertThat(result.hits())
        .extracting(hit -> hit.key() + "=" + hit.getText("deadline").orElseThrow())
        .isEqualTo(
            IntStream.iterate(994, number -> number - 2)
                .limit(300)
                .mapToObj(number -> "order:" + number + "=" + number)
                .toList());
  }

  private LocalCluster startCluster() throws Exception {
    return clusters.start(clusters.create(new ClusterLayout("orders", 2, 3, 0), 0, Map.of()));
  }

  private TextConnection connect(ServerProcess server) throws IOException {
    return clusters.closeLater(new TextConnection(server));
  }
}
