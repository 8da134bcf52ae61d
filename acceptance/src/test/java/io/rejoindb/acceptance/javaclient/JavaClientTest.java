package io.rejoindb.acceptance.javaclient;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rejoindb.acceptance.fixture.Cli;
import io.rejoindb.acceptance.fixture.Clusters;
import io.rejoindb.client.ChangeFeed;
import io.rejoindb.client.ClientBuilder;
import io.rejoindb.client.Command;
import io.rejoindb.client.Commands;
import io.rejoindb.client.Comparison;
import io.rejoindb.client.Condition;
import io.rejoindb.client.ErrorReplyException;
import io.rejoindb.client.NotAppliedException;
import io.rejoindb.client.Range;
import io.rejoindb.client.RangePage;
import io.rejoindb.client.RejoinClient;
import io.rejoindb.client.StoredRecord;
import io.rejoindb.client.Transaction;
import io.rejoindb.client.TransactionResult;
import io.rejoindb.config.AccessRole;
import io.rejoindb.config.TlsFiles;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.testbed.cluster.LocalCluster;
import io.rejoindb.testbed.cluster.ServerProcess;
import io.rejoindb.testbed.load.ClusterClients;
import io.rejoindb.transport.TestCertificates;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** The Java client against real replicas. */
@Execution(ExecutionMode.CONCURRENT)
class JavaClientTest {
  private static final GroupId GROUP = new GroupId(0);

  @RegisterExtension final Clusters clusters = new Clusters();

  @Test
  void typedCommandsReturnTheirDocumentedResults() throws Exception {
    RejoinClient client = clusters.connect(clusters.start(1, 0));
    checkStrings(client);
    checkHashes(client);
    checkTransactions(client);
    checkRanges(client);
  }

  @Test
  void incrementsApplyExactlyOnceWhileLeadersDieAndPause() throws Exception {
    LocalCluster cluster = clusters.start(1, 0);
    RejoinClient client = clusters.connect(cluster);
    List<CompletableFuture<Long>> results = new ArrayList<>();
    client.execute(Commands.set("counter", "0"));

    for (int round = 0; round < 4; round++) {
      ServerProcess leader = cluster.getProcess(cluster.waitForLeader(GROUP));
      for (int index = 0; index < 200; index++) {
        results.add(client.submit(Commands.increment("counter", 1)));
        Thread.sleep(1);
      }
      if (round % 2 == 0) {
        leader.kill();
        cluster.start(leader.getName());
      } else {
        leader.pause();
        results.add(
            CompletableFuture.completedFuture(client.execute(Commands.increment("counter", 1))));
        leader.resume();
      }
      cluster.waitUntilHealthy();
    }

    assertThat(results.stream().map(CompletableFuture::join).sorted())
        .isEqualTo(LongStream.rangeClosed(1, results.size()).boxed().toList());
    assertThat(client.execute(Commands.increment("counter", 0))).isEqualTo(results.size());
  }

  /** With one group there is no outside watermark but the client's own. */
  @Test
  void watermarkDetectsTheRollbackOfAWholeGroup() throws Exception {
    LocalCluster cluster = clusters.start(1, 0);
    RejoinClient client = clusters.connect(cluster);
    for (MemberName member : cluster.getLocalNames()) {
      cluster
          .getVolumes()
          .attachVolume(member, cluster.getVolumes().copyVolume(cluster.getProcess(member)));
    }
    IntStream.range(0, 200).forEach(_ -> client.execute(Commands.increment("counter", 1)));
    assertThat(client.getWatermarks().getFirst().commitIndex()).isGreaterThanOrEqualTo(200);

    cluster.killAll();
    cluster.startAll();
    cluster.waitUntilHealthy();

    assertRejected(client, Commands.get("counter"), "ROLLEDBACK");
    assertRejected(client, Commands.increment("counter", 1), "ROLLEDBACK");
    assertThat(clusters.connect(cluster).execute(Commands.get("counter"))).isEmpty();
  }

  /** The copies are taken from stopped members, so both timelines continue in the same term. */
  @Test
  void watermarkAndCursorDetectARollbackAfterOtherClientsHaveWritten() throws Exception {
    LocalCluster cluster = clusters.start(1, 0);
    Map<MemberName, Path> copies = copyStoppedVolumes(cluster);
    RejoinClient client = clusters.connect(cluster);
    IntStream.range(0, 50).forEach(_ -> client.execute(Commands.increment("counter", 1)));
    String cursor = client.openFeed(ChangeFeed.Start.NOW).getCursor();

    restartOnCopies(cluster, copies);
    RejoinClient other = clusters.connect(cluster);
    IntStream.range(0, 200).forEach(_ -> other.execute(Commands.increment("other", 1)));

    assertRejected(client, Commands.get("counter"), "ROLLEDBACK");
    assertThatThrownBy(() -> other.resumeFeed(cursor).poll(LocalCluster.TIMEOUT))
        .hasMessageContaining("CURSORINVALID");
  }

  @Test
  void clientThatNeverUsedTheSourceDetectsARollbackToBeforeAMove() throws Exception {
    LocalCluster cluster = clusters.start(2, 0);
    clusters.connect(cluster).execute(Commands.set("{b}moved", "old"));
    Map<MemberName, Path> copies = copyStoppedVolumes(cluster);
    Cli.assertSucceeds(
        "move-slots", "--config=" + cluster.getConfig().getFile(), "--slots=3000-3999", "--to=1");
    RejoinClient client = clusters.connect(cluster);
    client.execute(Commands.set("{b}moved", "new"));
    RejoinClient restarted =
        clusters.closeLater(
            createBuilder(cluster)
                .timeout(LocalCluster.TIMEOUT)
                .watermarks(client.getWatermarks())
                .build());

    restartOnCopies(cluster, copies);

    assertRejected(restarted, Commands.get("{b}moved"), "ROLLEDBACK");
    assertRejected(restarted, Commands.set("{b}moved", "later"), "ROLLEDBACK");
    assertRejected(client, Commands.get("{b}moved"), "ROLLEDBACK");
    assertThat(
            clusters
                .connect(cluster)
                .execute(Commands.compareAndSet("{b}moved", encode("old"), encode("other"))))
        .isTrue();
  }

  @Test
  void credentialAndClusterIdAreChecked() throws Exception {
    LocalCluster cluster =
        clusters.start(
            clusters.create(
                Clusters.createLayout(1, 0), 0, Map.of("security.require_authentication", true)));
    clusters.connect(cluster).execute(Commands.set("key", "value"));
    String password = cluster.getConfig().getSecrets().readPassword(AccessRole.READ_ONLY);

    RejoinClient reader =
        clusters.closeLater(createBuilder(cluster).credential("readonly", password).build());
    assertThat(reader.execute(Commands.exists("key"))).isTrue();
    assertRejected(reader, Commands.delete("key"), "NOPERM");
    assertHandshakeFails(createBuilder(cluster).credential("readonly", "wrong"), "WRONGPASS");
    assertHandshakeFails(
        createBuilder(cluster).clusterId("00000000-0000-0000-0000-000000000001"), "WRONGCLUSTER");
  }

  @Test
  void tlsVerifiesTheCertificateAndTheHostName() throws Exception {
    LocalCluster cluster =
        clusters.create(Clusters.createLayout(1, 0), 0, Map.of("tls.enabled", true));
    TestCertificates.writeFiles(cluster.getOptions().directory().resolve("tls"));
    TlsFiles otherAuthority = TestCertificates.writeFiles(clusters.createDirectory());
    clusters.start(cluster);
    int port = cluster.getAllProcesses().getFirst().getAddress().port();

    assertThat(clusters.connect(cluster).execute(Commands.increment("counter", 1))).isOne();
    assertHandshakeFails(createBuilder(cluster).tls(otherAuthority.caFile()), "PKIX");
    assertHandshakeFails(createBuilder(cluster).seeds("localhost:" + port), "localhost");
  }

  private static Map<MemberName, Path> copyStoppedVolumes(LocalCluster cluster) throws Exception {
    cluster.killAll();
    Map<MemberName, Path> copies = new HashMap<>();
    for (MemberName member : cluster.getLocalNames()) {
      Path volume = cluster.getVolumes().getVolume(member);
      copies.put(member, cluster.getVolumes().copyIdleVolume(member, volume));
    }
    cluster.startAll();
    cluster.waitUntilHealthy();
    return copies;
  }

  private static void restartOnCopies(LocalCluster cluster, Map<MemberName, Path> copies)
      throws Exception {
    cluster.killAll();
    for (Map.Entry<MemberName, Path> copy : copies.entrySet()) {
      cluster.getVolumes().attachVolume(copy.getKey(), copy.getValue());
    }
    cluster.startAll();
    cluster.waitUntilHealthy();
  }

  private static void checkStrings(RejoinClient client) {
    byte[] large = new byte[8 << 20];
    large[12_345] = 1;
    assertThat(client.execute(Commands.get("string"))).isEmpty();
    assertThat(client.execute(Commands.setIfAbsent("string", encode("a")))).isTrue();
    assertThat(client.execute(Commands.setIfAbsent("string", encode("b")))).isFalse();
    assertThat(client.execute(Commands.compareAndSet("string", encode("b"), encode("c"))))
        .isFalse();
    assertThat(client.execute(Commands.compareAndSet("string", encode("a"), encode("é")))).isTrue();
    assertThat(client.execute(Commands.getRecord("string")).orElseThrow().asString().getText())
        .isEqualTo("é");
    assertThat(client.execute(Commands.getTimeToLive("string"))).isEmpty();
    assertThat(client.execute(Commands.expire("string", Duration.ofHours(1)))).isTrue();
    assertThat(client.execute(Commands.persist("string"))).isTrue();
    client.execute(Commands.set("string", large, Duration.ofHours(1)));
    assertThat(client.execute(Commands.getTimeToLive("string")).orElseThrow())
        .isBetween(Duration.ofMinutes(50), Duration.ofHours(1));
    assertThat(client.execute(Commands.get("string").withLargeReply()).orElseThrow())
        .isEqualTo(large);
    assertRejected(client, Commands.set("string", new byte[large.length + 1]), "ERR");
    assertThat(client.execute(Commands.delete("string"))).isTrue();
    Command<Long> shipOnce = Commands.increment("shipped", 1).withToken("parcel-7");
    assertThat(List.of(client.execute(shipOnce), client.execute(shipOnce))).containsExactly(1L, 1L);
  }

  private static void checkHashes(RejoinClient client) {
    assertThat(
            client.execute(Commands.setFields("hash", Map.of("a", encode("1"), "b", encode("2")))))
        .isEqualTo(2);
    assertThat(client.execute(Commands.deleteFields("hash", "b", "c"))).isOne();
    assertThat(client.execute(Commands.getField("hash", "a")).orElseThrow()).isEqualTo(encode("1"));
    assertThat(client.execute(Commands.getFields("hash"))).containsOnlyKeys("a");
    assertRejected(client, Commands.increment("hash", 1), "WRONGTYPE");
  }

  private static void checkTransactions(RejoinClient client) {
    String truck = "{truck:9}";
    client.execute(Commands.setTextFields(truck, Map.of("capacity", "5")));
    Condition hasCapacity = Condition.hasField(truck, "capacity", Comparison.GE, 3);
    Command<Long> book = Commands.incrementField(truck, "capacity", -3);
    Command<Long> readVersion = Commands.getVersion(truck);
    Command<TransactionResult> booking =
        new Transaction()
            .require(Condition.exists(truck))
            .require(hasCapacity)
            .require(Condition.isFieldMissing(truck, "departure"))
            .add(book)
            .add(readVersion)
            .build();

    TransactionResult result = client.execute(booking);
    assertThat(result.getResult(book)).isEqualTo(2);
    assertThat(client.execute(booking).getFailedCondition()).contains(hasCapacity);
    assertRejected(
        client,
        new Transaction()
            .require(Condition.hasVersion(truck, result.getResult(readVersion)))
            .require(Condition.isMissing(truck + ":note"))
            .add(book)
            .add(Commands.increment(truck, 1))
            .build(),
        "TXNABORT");
    StoredRecord stored = client.execute(Commands.getRecord(truck)).orElseThrow();
    assertThat(stored.version()).isEqualTo(result.getResult(readVersion));
    assertThat(stored.asHash().getText("capacity")).contains("2");
  }

  private static void checkRanges(RejoinClient client) {
    List<String> keys = IntStream.range(10, 35).mapToObj(index -> "{shipment:7}:" + index).toList();
    keys.forEach(key -> client.execute(Commands.set(key, "scanned")));
    Range range = Range.ofPrefix("{shipment:7}:").limit(10);

    assertThat(client.streamRange(range).map(StoredRecord::key)).isEqualTo(keys);
    RangePage page = client.execute(Commands.getRange(range.descending().after(keys.get(2))));
    assertThat(page.records()).map(StoredRecord::key).containsExactly(keys.get(1), keys.get(0));
    assertThat(page.next()).isEmpty();
    assertThat(client.streamRange(range.before(keys.get(12))).map(StoredRecord::key))
        .isEqualTo(keys.subList(0, 12));
    Condition isScanned = Condition.hasValue(keys.get(0), Comparison.EQ, "scanned");
    assertThat(
            client
                .execute(
                    new Transaction().require(isScanned).add(Commands.get(keys.get(1))).build())
                .isApplied())
        .isTrue();
  }

  private static void assertRejected(RejoinClient client, Command<?> command, String code) {
    assertThatExceptionOfType(ErrorReplyException.class)
        .isThrownBy(() -> client.execute(command))
        .satisfies(failure -> assertThat(failure.getCode()).isEqualTo(code));
  }

  private static void assertHandshakeFails(ClientBuilder builder, String cause) {
    try (RejoinClient client = builder.timeout(Duration.ofSeconds(5)).build()) {
      assertThatThrownBy(() -> client.execute(Commands.delete("key")))
          .isInstanceOf(NotAppliedException.class)
          .hasMessageContaining(cause);
    }
  }

  private static ClientBuilder createBuilder(LocalCluster cluster) {
    return ClusterClients.createBuilder(cluster.getConfig(), null).timeout(LocalCluster.TIMEOUT);
  }

  private static byte[] encode(String text) {
    return text.getBytes(UTF_8);
  }
}
