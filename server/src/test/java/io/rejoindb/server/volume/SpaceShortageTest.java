package io.rejoindb.server.volume;

import static io.rejoindb.server.volume.StorageHarness.createEntries;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.awaitility.Awaitility.await;

import io.rejoindb.consensus.model.LogEntry;
import io.rejoindb.consensus.port.FetchResult;
import io.rejoindb.consensus.port.StagedImage;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The log, the store and an image compete for the last free space. */
class SpaceShortageTest {
  private final List<LogEntry> committed = createEntries(1, 1, 5000);

  @TempDir Path directory;
  private StorageHarness replica;
  private ThreadedReplicaStorage storage;

  @BeforeEach
  void appendEntries() throws Exception {
    replica = new StorageHarness(directory, "replica");
    storage = replica.storage;
    replica.awaitDone(done -> storage.appendEntries(committed, done));
  }

  @AfterEach
  void closeStorage() throws IOException {
    replica.close();
  }

  @Test
  void appendsWaitWhileTheUnappliedLogExceedsTheFreeSpace() throws Exception {
    CompletableFuture<Void> applyGate = new CompletableFuture<>();
    CompletableFuture<Void> appended = new CompletableFuture<>();
    replica.disk.beforeApply = applyGate::join;
    replica.disk.availableBytes = () -> 1000;
    try {
      storage.applyEntries(committed, () -> {});
      storage.appendEntries(createEntries(1, 5001, 5001), () -> appended.complete(null));
      replica.runUntil(() -> appended.isDone() || replica.notifications.contains(true));
      assertThat(appended).isNotDone();
    } finally {
      applyGate.complete(null);
    }
    replica.runUntil(appended::isDone);
  }

  @Test
  void committedEntriesNeedNoSpaceToBeSetAside() throws Exception {
    try (StorageHarness source = new StorageHarness(directory, "source")) {
      List<LogEntry> entries = createEntries(2, 1, 1);
      source.awaitDone(done -> source.storage.appendEntries(entries, done));
      source.awaitDone(done -> source.storage.applyEntries(entries, done));
      replica.disk.availableBytes = () -> 0;
      long committedBytes = committed.stream().mapToLong(LogEntry::estimateByteCount).sum();

      storage.markCommitted(committed.getLast().index());
      FetchResult.NoSpace shortage =
          (FetchResult.NoSpace)
              replica.<FetchResult>await(result -> storage.fetchImage(source.peer, false, result));

      assertThat(shortage.requiredBytes()).isLessThan(committedBytes);
    }
  }

  @Test
  void flushedLogIsDeletedForAStoreThatWaitsForSpace() throws Exception {
    try (StorageHarness retaining = new StorageHarness(directory, "retaining", 1L << 30)) {
      for (int index = 1; index <= 50; index++) {
        List<LogEntry> entries = createEntries(1, index, index);
        retaining.awaitDone(done -> retaining.storage.appendEntries(entries, done));
      }
      retaining.awaitDone(done -> retaining.storage.applyEntries(createEntries(1, 1, 49), done));
      retaining.volume.exportImage(false).close(); // Flushes the store.

      retaining.disk.rejectsApplies = true;
      retaining.storage.applyEntries(createEntries(1, 50, 50), () -> {});

      await()
          .atMost(Duration.ofSeconds(30))
          .untilAsserted(() ->
              assertThat(retaining.disk.list("data-1/log"))
                  .filteredOn(name -> name.endsWith(".log"))
                  .hasSize(1));
    }
  }

  @Test
  void imageIsInstalledWhileAnEarlierApplyWaitsForSpace() throws Exception {
    stageImage();
    replica.disk.rejectsApplies = true;
    storage.applyEntries(committed, () -> {});

    replica.awaitDone(storage::installImage);

    replica.disk.rejectsApplies = false;
    assertNextEntryIsApplied();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void installDiscardsTheStoreOnlyIfAnEarlierAppendWaitsForSpace(boolean isFull) throws Exception {
    stageImage();
    replica.disk.full = isFull;
    storage.appendEntries(createEntries(1, 5001, 15_000), () -> {});

    AtomicBoolean isDiscarded = new AtomicBoolean();
    storage.allowStoreDiscard(() -> {
      isDiscarded.set(true);
      assertThat(directory.resolve("replica/data-1/store")).doesNotExist();
      replica.disk.full = false;
    });
    replica.awaitDone(storage::installImage);

    assertThat(isDiscarded.get()).isEqualTo(isFull);
    assertNextEntryIsApplied();
  }

  @Test
  void installedStoreIsNotDiscardedForALaterAppend() throws Exception {
    stageImage();
    storage.allowStoreDiscard(() -> {});
    replica.awaitDone(storage::installImage);

    replica.disk.full = true;
    storage.appendEntries(createEntries(2, 2, 10_000), () -> {});
    replica.runUntil(() -> replica.notifications.contains(true));
    replica.disk.full = false;

    assertNextEntryIsApplied();
  }

  @Test
  void storeIsDiscardedWithoutAllocatingSpace() {
    replica.disk.full = true;

    assertThatCode(replica.volume.getInstaller()::discardStore).doesNotThrowAnyException();
  }

  /** Stages an image that has applied entry 1 of term 2. */
  private void stageImage() throws Exception {
    try (StorageHarness source = new StorageHarness(directory, "source")) {
      source.commitEntries(createEntries(2, 1, 1));
      assertThat(replica.<FetchResult>await(done -> storage.fetchImage(source.peer, false, done)))
          .isInstanceOf(StagedImage.class);
    }
  }

  private void assertNextEntryIsApplied() throws Exception {
    replica.commitEntries(createEntries(2, 2, 2));
    try (var image = replica.volume.exportImage(false)) {
      assertThat(image.getManifest().log().base().index().value()).isEqualTo(2);
    }
  }
}
