package io.rejoindb.acceptance.feed;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.acceptance.fixture.Cli;
import io.rejoindb.acceptance.fixture.Clusters;
import io.rejoindb.client.ChangeFeed;
import io.rejoindb.client.Command;
import io.rejoindb.client.Commands;
import io.rejoindb.client.RejoinClient;
import io.rejoindb.client.StoredRecord;
import io.rejoindb.config.ClusterLayout;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.resp.Reply;
import io.rejoindb.resp.feed.RecordMirror;
import io.rejoindb.testbed.cluster.LocalCluster;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * Carries small and large sets, sorted sets, lists and streams through every way in which data
 * travels.
 */
class CollectionDurabilityTest {
  private static final int LARGE_COUNT = 12_000;
  private static final long EXPIRY_TIME = 4_000_000_000_000L;
  private static final List<String> KEYS =
      List.of(
          "{b}set", "{b}zset", "{b}list", "{b}stream", "{c}stream", "{c}set", "{c}zset", "{c}list");

  @RegisterExtension final Clusters clusters = new Clusters();
  private RejoinClient client;
  private Path configFile;

  @Test
  void collectionsSurviveMovesRestartsSnapshotsBackupsExportsAndTheFeed() throws Exception {
    LocalCluster cluster =
        clusters.start(
            clusters.create(
                new ClusterLayout("orders", 2, 3, 0),
                0,
                Map.of("records.log_retention", "256MiB")));
    client = clusters.connect(cluster);
    configFile = cluster.getConfig().getFile();
    addElements("{b}", 0, LARGE_COUNT);
    addElements("{c}", 0, 3);
    RecordMirror mirror = new RecordMirror();
    ChangeFeed feed = clusters.closeLater(client.openFeed(ChangeFeed.Start.EXISTING));
    readFeed(feed, mirror);
    write("RPUSH", "{b}list", "large".repeat(100_000));
    write("LINSERT", "{b}list", "BEFORE", "member-5", "inserted");
    write("ZPOPMIN", "{b}zset", 100);
    write("SPOP", "{b}set", 100);
    write("XADD", "{b}stream", "MAXLEN", 11_000, "20000-0", "field", "large".repeat(100_000));
    write("XDEL", "{b}stream", "5000-0");
    for (String key : List.of("{b}stream", "{c}stream")) {
      writeAtKey(key, "XGROUP", "CREATE", key, "workers", 0);
      writeAtKey(key, "XREADGROUP", "GROUP", "workers", "first", "COUNT", 2, "STREAMS", key, ">");
      writeAtKey(
          key, "XREADGROUP", "GROUP", "workers", "second", "COUNT", 300, "STREAMS", key, ">");
      write("XACK", key, "workers", "1-0", "1010-0");
    }
    write("PEXPIREAT", "{b}zset", EXPIRY_TIME);
    Cli.assertSucceeds("move-slots", "--config", configFile, "--slots", "3000-8000", "--to", 1);
    write("LPOP", "{b}list", 3);
    addElements("{b}", LARGE_COUNT, LARGE_COUNT + 10);
    Map<String, List<String>> expected = readContents(client);
    assertThat(expected.get("{b}list")).hasSize(LARGE_COUNT + 9);

    readFeed(feed, mirror);
    assertThat(KEYS)
        .allSatisfy(
            key -> assertThat(listMirroredElements(mirror, key)).isEqualTo(expected.get(key)));

    MemberName wiped = cluster.getLayout().getMemberName(new GroupId(1), 0);
    cluster.kill(List.of(wiped));
    cluster.getVolumes().attachVolume(wiped, cluster.getVolumes().createEmptyVolume(wiped));
    cluster.start(wiped);
    cluster.waitUntilHealthy();
    cluster.killAll();
    cluster.startAll();
    cluster.waitUntilHealthy();
    Cli.assertSucceeds("verify", "--config", configFile);
    assertContents(client, expected);

    Path backups = clusters.createDirectory();
    Cli.assertSucceeds("backup", "--config", configFile, "--directory", backups);
    Path export = clusters.createDirectory();
    Cli.assertSucceeds("export", "--config", configFile, "--directory", export);
    deleteKeys();
    Cli.assertSucceeds(
        "import",
        "--config",
        configFile,
        "--progress-directory",
        clusters.createDirectory(),
        export);
    assertContents(client, expected);
    deleteKeys();
    Cli.assertSucceeds("restore-records", "--config", configFile, "--backup", backups);
    assertContents(client, expected);
    assertContents(clusters.connect(clusters.restore(backups)), expected);
  }

  private void addElements(String tag, int first, int end) {
    List<String> members =
        IntStream.range(first, end).mapToObj(number -> "member-" + number).toList();
    write(Stream.concat(Stream.of("SADD", tag + "set"), members.stream()).toArray());
    List<Object> transaction = new ArrayList<>(List.of("RJ.TXN", tag));
    members.forEach(member ->
        transaction.addAll(
            List.of(
                "DO",
                5,
                "XADD",
                tag + "stream",
                first == 0 ? String.valueOf(transaction.size() / 7 + 1) : "*",
                "field",
                member)));
    write(transaction.toArray());
    write(Stream.concat(Stream.of("RPUSH", tag + "list"), members.stream()).toArray());
    write(
        Stream.concat(
                Stream.of("ZADD", tag + "zset"),
                members.stream()
                    .flatMap(member -> Stream.of(member.hashCode() % 977 / 8.0, member)))
            .toArray());
  }

  private void deleteKeys() {
    KEYS.forEach(key -> client.execute(Commands.delete(key)));
  }

  /** The client routes a command by its first argument. */
  private void writeAtKey(String key, Object... words) {
    write(Stream.concat(Stream.of("RJ.TXN", key, "DO", words.length), Stream.of(words)).toArray());
  }

  private void write(Object... words) {
    client.execute(Command.write(encodeWords(words)));
  }

  private static void assertContents(RejoinClient reader, Map<String, List<String>> expected) {
    assertThat(readContents(reader)).isEqualTo(expected);
    assertThat(reader.execute(Command.read(encodeWords("PEXPIRETIME", "{b}zset"))))
        .isEqualTo(Reply.integer(EXPIRY_TIME));
    assertThat(
            reader.execute(
                Command.read(
                    encodeWords("ZRANK", "{b}zset", expected.get("{b}zset").get(2 * 7_000)))))
        .isEqualTo(Reply.integer(7_000));
  }

  /** Returns the elements of each key, sorted for a set. */
  private static Map<String, List<String>> readContents(RejoinClient reader) {
    Map<String, List<String>> contents = new HashMap<>();
    for (String key : KEYS) {
      var record =
          (StoredRecord.CollectionRecord) reader.execute(Commands.getRecord(key)).orElseThrow();
      assertThat(key).endsWith("}" + record.type());
      Stream<String> elements =
          record.elements().stream().map(element -> new String(element, UTF_8));
      contents.put(key, (record.type().equals("set") ? elements.sorted() : elements).toList());
    }
    for (String key : List.of("{b}stream", "{c}stream")) {
      Reply state =
          reader.execute(
              Command.read(
                  encodeWords(
                      "RJ.TXN", key, "DO", 6, "XINFO", "STREAM", key, "FULL", "COUNT", 1_000)));
      assertThat(state.toString()).contains("workers", "second");
      contents.put("groups of " + key, List.of(state.toString()));
    }
    return contents;
  }

  private static void readFeed(ChangeFeed feed, RecordMirror mirror) throws InterruptedException {
    for (long startNanos = System.nanoTime(); !feed.hasReached(startNanos); ) {
      feed.poll(Duration.ofSeconds(1))
          .forEach(transaction -> mirror.applyChanges(transaction.changes()));
    }
  }

  /** Interprets the names and values as the documentation of the feed says. */
  private static List<String> listMirroredElements(RecordMirror mirror, String key) {
    RecordMirror.MirroredRecord record = mirror.getRecords().get(key);
    Stream<Map.Entry<String, String>> elements = new TreeMap<>(record.fields()).entrySet().stream();
    return switch (record.value()) {
      case "set" -> elements.map(Map.Entry::getKey).toList();
      case "stream" ->
          elements
              .filter(element -> Character.isDigit(element.getKey().charAt(0)))
              .sorted(
                  Comparator.comparing(
                      element -> new BigDecimal(element.getKey().replace('-', '.'))))
              .flatMap(entry ->
                  Stream.of(
                      entry.getKey(),
                      "1",
                      "field",
                      entry.getValue().replaceFirst("5:field\\d+:", "")))
              .toList();
      case "list" -> elements.map(Map.Entry::getValue).toList();
      default ->
          elements
              .sorted(Comparator.comparingDouble(element -> Double.parseDouble(element.getValue())))
              .flatMap(element -> Stream.of(element.getKey(), element.getValue()))
              .toList();
    };
  }

  private static byte[][] encodeWords(Object... words) {
    return Stream.of(words).map(word -> word.toString().getBytes(UTF_8)).toArray(byte[][]::new);
  }
}
