package io.rejoindb.records;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rejoindb.consensus.model.DataEntry;
import io.rejoindb.consensus.model.GroupFormat;
import io.rejoindb.consensus.model.LogEntry;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.consensus.model.LogPosition;
import io.rejoindb.consensus.model.Term;
import io.rejoindb.platform.disk.CorruptDataException;
import io.rejoindb.storage.state.AppliedState;
import io.rejoindb.storage.state.StateStore;
import io.rejoindb.store.rocks.DigestStatus;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class StoreTest extends ServingFixture {
  @Test
  void flushedIndexAdvancesOnlyWithAFlush() throws IOException {
    client.call("SET a 1");
    client.call("GET a");
    assertThat(leader.store.getFlushedIndex()).isEqualTo(LogIndex.ZERO);
    leader.store.requestFlush();
    TestReplica.waitUntil(() -> leader.getFlushedIndex().value() == 1);
    client.call("SET a 2");
    client.call("GET a");
    assertThat(leader.getFlushedIndex().value()).isEqualTo(1);
  }

  @Test
  void fileBytesExcludeUnflushedRows() throws IOException {
    client.call("SET a " + "x".repeat(100_000));
    client.call("GET a");
    assertThat(leader.store.getSizeBytes()).isGreaterThan(100_000);
    assertThat(leader.store.getFileBytes()).isZero();
    leader.store.checkpoint("copy");
    assertThat(leader.store.getFileBytes()).isGreaterThan(100_000);
  }

  @Test
  void checkpointHoldsRecordsTokensAndTheAppliedState() throws IOException {
    client.call("RJ.ONCE a token INCR a");
    client.call("SET large " + "x".repeat(100_000));
    client.call("GET a");
    leader.store.checkpoint("copy");
    List<String> files = leader.disk.list("copy");
    assertThat(leader.service.getStoreFactory().verify(leader.disk, "copy"))
        .isEqualTo(leader.store.getAppliedState());
    assertThat(leader.disk.list("copy")).isEqualTo(files);

    leader.store.close();
    assertThat(client.call("GET a")).isEqualTo("NOT_LEADER");
    leader.store = leader.service.getStoreFactory().open(leader.disk, "copy");
    leader.startServing();
    assertThat(client.call("RJ.ONCE a token INCR a")).isEqualTo("1");
    assertThat(client.call("STRLEN large")).isEqualTo("100000");
  }

  @ParameterizedTest
  @CsvSource({".sst, 9000, GET a", ".blob, 100000, GET a", ".sst, 9000, APPEND a x"})
  void corruptValueIsReportedAndNeverServed(String suffix, int length, String command)
      throws Exception {
    // Key b has a lower slot, and fills the block that holds the applied state.
    client.call("SET b " + "x".repeat(5000));
    client.call("SET a " + "x".repeat(length));
    client.call("GET a");
    leader.store.close();
    flipByte(suffix, 8000);
    StateStore.Factory factory = leader.service.getStoreFactory();
    assertThatThrownBy(() -> factory.verify(leader.disk, TestReplica.STORE_DIRECTORY))
        .isInstanceOf(CorruptDataException.class);
    leader.store = factory.open(leader.disk, TestReplica.STORE_DIRECTORY);
    leader.startServing();
    assertThat(client.call(command)).isEqualTo("NOT_LEADER");
    assertThat(leader.failures.poll(30, TimeUnit.SECONDS)).isInstanceOf(CorruptDataException.class);
  }

  @Test
  void verificationFindsDamageToEveryByteOfABlobFile() throws IOException {
    client.call("SET a " + "x".repeat(17_000));
    client.call("GET a");
    leader.store.close();
    StateStore.Factory factory = leader.service.getStoreFactory();
    Path file = findFile(".blob");
    String path = TestReplica.STORE_DIRECTORY + "/" + file.getFileName();
    byte[] contents = Files.readAllBytes(file);
    factory.verifyFile(leader.disk, path);

    for (int offset = 0; offset < contents.length; offset++) {
      // The value's bytes all have the same role, so a sample of them is enough.
      if (contents[offset] != 'x' || offset % 1000 == 0) {
        flipByte(".blob", offset);
        assertThatThrownBy(() -> factory.verifyFile(leader.disk, path), "offset %d", offset)
            .isInstanceOf(CorruptDataException.class);
        flipByte(".blob", offset);
      }
    }
    for (int length : new int[] {0, 30, 8192, contents.length - 32, contents.length - 1}) {
      Files.write(file, Arrays.copyOf(contents, length));
      assertThatThrownBy(() -> factory.verifyFile(leader.disk, path), "length %d", length)
          .isInstanceOf(CorruptDataException.class);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {".sst", ".blob"})
  void verificationFindsAMissingFile(String suffix) throws IOException {
    client.call("SET a " + "x".repeat(17_000));
    client.call("GET a");
    leader.store.close();
    Files.delete(findFile(suffix));
    StateStore.Factory factory = leader.service.getStoreFactory();
    assertThatThrownBy(() -> factory.verify(leader.disk, TestReplica.STORE_DIRECTORY))
        .isInstanceOf(CorruptDataException.class);
  }

  @ParameterizedTest
  @ValueSource(strings = {"CURRENT", ".sst"})
  void missingFileIsCorruptionNotAnEmptyStore(String suffix) throws IOException {
    client.call("SET a 1");
    client.call("GET a");
    leader.store.close();
    Files.delete(findFile(suffix));
    assertThatThrownBy(
            () -> leader.service.getStoreFactory().open(leader.disk, TestReplica.STORE_DIRECTORY))
        .isInstanceOf(CorruptDataException.class);
  }

  @Test
  void refusesAnEntryOfAnUnknownFormat() {
    LogPosition position = new LogPosition(new Term(1), new LogIndex(1));
    LogEntry entry = new DataEntry(position, new byte[] {99, 1, 0, 0, 0, 0});
    assertThatThrownBy(() -> follower.store.apply(List.of(entry)))
        .hasMessageContaining("format versions up to " + GroupFormat.LATEST);
    assertThat(follower.store.getAppliedState()).isEqualTo(AppliedState.EMPTY);
  }

  @Test
  void digestsAgreeAtAMarkerWhateverFollowsIt() {
    client.call("SET a 1");
    LogIndex marker = leader.service.proposeDigestMarker().join().orElseThrow();
    client.call("SET a 2");
    assertThat(follower.service.findDigest(marker)).isEqualTo(new DigestStatus.Pending());
    follower.catchUpWith(leader);
    assertThat(waitForDigest(follower, marker))
        .isInstanceOf(DigestStatus.Computed.class)
        .isEqualTo(waitForDigest(leader, marker));
    assertThat(follower.service.findDigest(marker.previous()))
        .isEqualTo(new DigestStatus.Unavailable());
    assertThat(follower.service.proposeDigestMarker().join()).isEmpty();
  }

  @Test
  void digestsDifferIfOneByteDoes() {
    client.call("SET a 1");
    follower.startServing().connect().call("SET a 2");
    LogIndex marker = leader.service.proposeDigestMarker().join().orElseThrow();
    assertThat(follower.service.proposeDigestMarker().join()).contains(marker);
    assertThat(waitForDigest(follower, marker)).isNotEqualTo(waitForDigest(leader, marker));
  }

  private static DigestStatus waitForDigest(TestReplica replica, LogIndex marker) {
    TestReplica.waitUntil(
        () -> !(replica.service.findDigest(marker) instanceof DigestStatus.Pending));
    return replica.service.findDigest(marker);
  }

  private Path findFile(String suffix) throws IOException {
    try (Stream<Path> files = Files.list(leader.disk.resolve(TestReplica.STORE_DIRECTORY))) {
      return files.filter(path -> path.toString().endsWith(suffix)).findFirst().orElseThrow();
    }
  }

  private void flipByte(String suffix, long offset) throws IOException {
    try (RandomAccessFile file = new RandomAccessFile(findFile(suffix).toFile(), "rw")) {
      file.seek(offset);
      int original = file.read();
      file.seek(offset);
      file.write(original ^ 1);
    }
  }
}
