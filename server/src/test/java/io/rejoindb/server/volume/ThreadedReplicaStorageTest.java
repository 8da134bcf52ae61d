package io.rejoindb.server.volume;

import static io.rejoindb.server.volume.StorageHarness.createEntries;
import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.consensus.model.LogPosition;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.consensus.model.Peer;
import io.rejoindb.consensus.model.Term;
import io.rejoindb.consensus.port.FetchResult;
import io.rejoindb.consensus.port.StagedImage;
import io.rejoindb.platform.disk.CorruptDataException;
import io.rejoindb.platform.disk.Disk.OpenMode;
import io.rejoindb.platform.disk.DiskFile;
import io.rejoindb.platform.disk.LocalDisk;
import java.io.File;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class ThreadedReplicaStorageTest {
  private final List<Integer> completed = new ArrayList<>();
  @TempDir Path directory;
  private StorageHarness replica;
  private ThreadedReplicaStorage storage;

  @BeforeEach
  void openStorage() throws IOException {
    replica = new StorageHarness(directory, "replica");
    storage = replica.storage;
  }

  @AfterEach
  void closeStorage() throws IOException {
    replica.close();
  }

  @Test
  void queuedAppendsShareASyncAndWritesCompleteInOrder() throws Exception {
    replica.disk.syncGate = new CompletableFuture<>();
    for (int index = 1; index <= 100; index++) {
      storage.appendEntries(createEntries(1, index, index), recordCompletion(index));
    }
    storage.saveState(replica.volume.getState().withVote(new Term(2), null), recordCompletion(101));
    storage.appendEntries(createEntries(2, 99, 99), recordCompletion(102));
    assertThat(replica.readFrom(1)).as("a read beside the pending sync").isEmpty();
    assertThat(completed).isEmpty();

    replica.disk.syncGate.complete(null);
    replica.runUntil(() -> completed.size() == 102);
    assertThat(completed).isSorted();
    assertThat(storage.getMetrics().getSyncCount()).isLessThanOrEqualTo(3);
    assertThat(replica.readFrom(98))
        .containsExactly(createEntries(1, 98, 98).getFirst(), createEntries(2, 99, 99).getFirst());
  }

  @Test
  void anApplyWakesTheCoreOnlyIfAnotherIsPending() throws Exception {
    replica.awaitDone(done -> storage.appendEntries(createEntries(1, 1, 2), done));
    replica.lazyEvents = new LinkedBlockingQueue<>();

    storage.applyEntries(createEntries(1, 1, 1), recordCompletion(1));
    assertThat(replica.lazyEvents.poll(30, TimeUnit.SECONDS)).isNotNull();

    storage.applyEntries(createEntries(1, 2, 2), recordCompletion(2));
    replica.runUntil(() -> completed.contains(2));
    assertThat(replica.lazyEvents).isEmpty();
  }

  @Test
  void aFullDiskIsReportedAndRetriedUntilThereIsRoom() throws Exception {
    replica.disk.full = true;
    storage.appendEntries(createEntries(1, 1, 5000), recordCompletion(1));
    replica.runUntil(() -> replica.notifications.contains(true));
    assertThat(completed).isEmpty();

    replica.disk.full = false;
    replica.runUntil(() -> !completed.isEmpty());
    assertThat(replica.notifications).containsExactly(true, false);
    assertThat(replica.readFrom(1)).hasSize(5000);
  }

  @Test
  void afterAFailedSyncNoCallbackRuns() throws Exception {
    replica.disk.failingSyncs = true;
    storage.appendEntries(createEntries(1, 1, 1), recordCompletion(1));
    replica.runUntil(() -> !replica.notifications.isEmpty());
    replica.disk.failingSyncs = false;
    storage.appendEntries(createEntries(1, 1, 2), recordCompletion(2));
    replica.close();
    assertThat(replica.notifications.toString()).contains("injected sync failure");
    assertThat(completed).isEmpty();
  }

  @Test
  void corruptionThatAReadFindsIsReported() throws Exception {
    replica.awaitDone(done -> storage.appendEntries(createEntries(1, 1, 3), done));
    String segment = "data-1/log/" + replica.disk.list("data-1/log").getFirst();
    try (DiskFile file = replica.disk.open(segment, OpenMode.WRITE)) {
      file.write(ByteBuffer.wrap(new byte[] {-1}), LocalDisk.BLOCK_SIZE + 40);
    }
    storage.readEntries(new LogIndex(1), new LogIndex(3), 100, _ -> completed.add(1));
    replica.runUntil(() -> !replica.notifications.isEmpty());
    storage.setDataAsideAndClose();
    assertThat(replica.notifications.getFirst()).isInstanceOf(CorruptDataException.class);
    assertThat(replica.volume.getState().generations()).isEmpty();
    assertThat(completed).isEmpty();
  }

  @Test
  void compactionIsReported() throws Exception {
    commitUntilCompacted();
    LogPosition base = (LogPosition) replica.notifications.getFirst();
    assertThat(base.index().value()).isPositive();
    assertThat(replica.readFrom(base.index().value())).isEmpty();
  }

  @Test
  void anImageIsFetchedAndInstalledEvenIfADiscardFollowsAtOnce() throws Exception {
    try (StorageHarness source = new StorageHarness(directory, "source")) {
      source.commitEntries(createEntries(1, 1, 20));
      source.awaitDone(done -> source.storage.appendEntries(createEntries(2, 21, 25), done));
      replica.commitEntries(createEntries(1, 1, 2));

      storage.fetchImage(source.peer, false, _ -> completed.add(-1));
      StagedImage image = (StagedImage) fetchImage(source.peer);
      storage.installImage(recordCompletion(1));
      storage.discardImage();
      replica.runUntil(() -> !completed.isEmpty());

      assertThat(completed).as("the replaced fetch has no callback").containsExactly(1);
      assertThat(image.historyId()).isEqualTo(StorageHarness.HISTORY.id());
      assertThat(image.log().appliedIndex().value()).isEqualTo(20);
      replica.commitEntries(createEntries(2, 26, 26));
      assertThat(replica.readFrom(21)).isEqualTo(createEntries(2, 21, 26));
    }
  }

  @Test
  void aDiscardedImageStaysForResumingUntilTheLogIsCompacted() throws Exception {
    try (StorageHarness source = new StorageHarness(directory, "source")) {
      source.commitEntries(createEntries(1, 1, 20));
      assertThat(fetchImage(source.peer)).isInstanceOf(StagedImage.class);
    }
    storage.discardImage();
    Peer gone = new Peer(new MemberName("gone"), replica.peer.process());
    assertThat(fetchImage(gone)).isInstanceOf(FetchResult.Failed.class);
    assertThat(directory.resolve("replica/data-2/store")).isNotEmptyDirectory();
    commitUntilCompacted();
    // A fetch runs on the same thread, after the deletion.
    assertThat(fetchImage(gone)).isInstanceOf(FetchResult.Failed.class);
    assertThat(directory.resolve("replica/data-2")).doesNotExist();
  }

  @Test
  void aFetchFromADeadPeerFailsWithoutStoppingTheStorage() throws Exception {
    StorageHarness source = new StorageHarness(directory, "source");
    source.close();
    assertThat(fetchImage(source.peer)).isInstanceOf(FetchResult.Failed.class);
    replica.commitEntries(createEntries(1, 1, 1));
    assertThat(replica.notifications).isEmpty();
  }

  @Test
  void aCorruptImageIsNotStagedAndItsSourceLearnsOfTheCorruption() throws Exception {
    try (StorageHarness source = new StorageHarness(directory, "source")) {
      source.commitEntries(createEntries(1, 1, 20));
      source.volume.exportImage(false).close();
      String table =
          source.disk.list("data-1/store").stream()
              .filter(name -> name.endsWith(".sst"))
              .findFirst()
              .orElseThrow();
      try (DiskFile file = source.disk.open("data-1/store/" + table, OpenMode.WRITE)) {
        file.write(ByteBuffer.allocate(8).putLong(0, 0x0123456789abcdefL), 4);
      }
      assertThat(fetchImage(source.peer)).isInstanceOf(FetchResult.Failed.class);
      source.runUntil(
          () -> source.notifications.stream().anyMatch(CorruptDataException.class::isInstance));
      assertThat(replica.notifications).isEmpty();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void aFetchEndsBeforeAFileIfTheRestDoesNotFit(int fittingFileCount) throws Exception {
    try (StorageHarness source = new StorageHarness(directory, "source")) {
      source.commitEntries(createEntries(1, 1, 20));
      File stagedStore = directory.resolve("replica/data-2/store").toFile();
      replica.disk.availableBytes =
          () -> {
            String[] names = stagedStore.list();
            return names != null && names.length < fittingFileCount ? Long.MAX_VALUE : 100;
          };

      assertThat(fetchImage(source.peer))
          .isInstanceOfSatisfying(
              FetchResult.NoSpace.class,
              shortage -> {
                assertThat(shortage.availableBytes()).isEqualTo(100);
                assertThat(shortage.requiredBytes()).isGreaterThan(100);
              });
      assertThat(replica.notifications).containsExactly(true);
      assertThat(stagedStore).doesNotExist();

      replica.disk.availableBytes = () -> Long.MAX_VALUE;
      assertThat(fetchImage(source.peer)).isInstanceOf(StagedImage.class);
      assertThat(replica.notifications).containsExactly(true, false);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {20, 21})
  void aVolumeWithoutAStoreWaitsBrieflyForASnapshotAfterItsLog(int commitIndex) throws Exception {
    assertSnapshotReachesCommit(commitIndex, Duration.ZERO);
  }

  @Test
  @ExpectedToFail(
      value = "After 2 s the member copies a snapshot that it cannot install",
      withExceptions = AssertionError.class)
  void aVolumeWithoutAStoreGetsALaterSnapshotFromASourceThatLagsOverTwoSeconds() throws Exception {
    assertSnapshotReachesCommit(21, Duration.ofMillis(2100));
  }

  /** The receiver's log ends at 20. The source reaches commitIndex after sourceLag. */
  private void assertSnapshotReachesCommit(int commitIndex, Duration sourceLag) throws Exception {
    replica.commitEntries(createEntries(1, 1, 19));
    try (StorageHarness receiver = new StorageHarness(directory, "receiver")) {
      receiver.commitEntries(createEntries(1, 1, 20));
      receiver.awaitDone(receiver.storage::discardStore);
    }
    try (StorageHarness receiver = new StorageHarness(directory, "receiver")) {
      Consumer<Consumer<FetchResult>> fetchSnapshot =
          onFetched -> receiver.storage.fetchImage(replica.peer, false, onFetched);
      FetchResult result = receiver.await(fetchSnapshot);
      assertThat(result).isInstanceOf(FetchResult.Failed.class);
      if (sourceLag.isPositive()) {
        Thread.sleep(sourceLag);
        result = receiver.await(fetchSnapshot);
      }

      replica.commitEntries(createEntries(1, 20, commitIndex));
      for (int attempt = 0; attempt < 50 && result instanceof FetchResult.Failed; attempt++) {
        Thread.sleep(200);
        result = receiver.await(fetchSnapshot);
      }

      assertThat(((StagedImage) result).log().appliedIndex().value()).isEqualTo(commitIndex);
    }
  }

  @Test
  void aVolumeWithoutAStoreReopensWithItsLogAndServesNoImage() throws Exception {
    replica.commitEntries(createEntries(1, 1, 20));
    try (StorageHarness receiver = new StorageHarness(directory, "receiver")) {
      receiver.commitEntries(createEntries(1, 1, 2));
      receiver.awaitDone(receiver.storage::discardStore);
    }
    try (StorageHarness receiver = new StorageHarness(directory, "receiver")) {
      assertThat(directory.resolve("receiver/data-1/store")).doesNotExist();
      assertThat(receiver.volume.getLogSummary().hasStore()).isFalse();
      assertThat(receiver.readFrom(1)).isEqualTo(createEntries(1, 1, 2));
      assertThat(fetchImage(receiver.peer)).isInstanceOf(FetchResult.Failed.class);

      receiver.<FetchResult>await(
          result -> receiver.storage.fetchImage(replica.peer, false, result));
      receiver.awaitDone(receiver.storage::installImage);
      receiver.commitEntries(createEntries(1, 21, 21));
      assertThat(fetchImage(receiver.peer)).isInstanceOf(StagedImage.class);
    }
  }

  @Test
  void aStoreIsDiscardedWhileAnApplyWaitsForSpace() throws Exception {
    replica.commitEntries(createEntries(1, 1, 2));
    replica.awaitDone(done -> storage.appendEntries(createEntries(1, 3, 4), done));
    replica.disk.rejectsApplies = true;
    storage.applyEntries(createEntries(1, 3, 3), recordCompletion(1));
    replica.runUntil(() -> replica.notifications.contains(true));
    storage.applyEntries(createEntries(1, 4, 4), recordCompletion(2));

    replica.awaitDone(storage::discardStore);

    assertThat(completed).containsExactly(1, 2);
    assertThat(replica.notifications).containsExactly(true, false);
    closeStorage();
    openStorage();
    assertThat(replica.volume.getLogSummary().hasStore()).isFalse();
    assertThat(replica.volume.getLogSummary().appliedIndex()).isEqualTo(new LogIndex(2));
    assertThat(replica.readFrom(3)).isEqualTo(createEntries(1, 3, 4));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aWriteOnAFullDiskDeletesOnlyAnAbandonedImage(boolean isAbandoned) throws Exception {
    try (StorageHarness source = new StorageHarness(directory, "source")) {
      source.commitEntries(createEntries(1, 1, 20));
      assertThat(fetchImage(source.peer)).isInstanceOf(StagedImage.class);
    }
    if (isAbandoned) {
      storage.discardImage();
    }

    replica.disk.full = true;
    storage.appendEntries(createEntries(1, 1, 5000), recordCompletion(1));
    replica.runUntil(() -> replica.notifications.contains(true));
    replica.disk.full = false;
    replica.runUntil(() -> !completed.isEmpty());

    // A fetch runs on the same thread, after the deletion.
    fetchImage(new Peer(new MemberName("gone"), replica.peer.process()));
    assertThat(replica.disk.isDirectory("data-2")).isNotEqualTo(isAbandoned);
  }

  private FetchResult fetchImage(Peer source) throws InterruptedException {
    return replica.await(result -> storage.fetchImage(source, true, result));
  }

  private void commitUntilCompacted() throws InterruptedException {
    for (int index = 1; replica.notifications.isEmpty() && index < 10_000; index++) {
      replica.commitEntries(createEntries(1, index, index));
    }
  }

  private Runnable recordCompletion(int number) {
    return () -> completed.add(number);
  }
}
