package io.rejoindb.storage;

import static io.rejoindb.storage.Fixtures.BLOCK;
import static io.rejoindb.storage.Fixtures.createEntries;
import static io.rejoindb.storage.Fixtures.createOwner;
import static io.rejoindb.storage.Fixtures.createPosition;
import static io.rejoindb.storage.Fixtures.fingerprintTree;
import static io.rejoindb.storage.Fixtures.flipBit;
import static io.rejoindb.storage.Fixtures.listSorted;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rejoindb.consensus.model.ClusterId;
import io.rejoindb.consensus.model.DurableState;
import io.rejoindb.consensus.model.GenerationId;
import io.rejoindb.consensus.model.GroupFormat;
import io.rejoindb.consensus.model.LogEntry;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.consensus.model.LogSummary;
import io.rejoindb.consensus.model.Membership;
import io.rejoindb.consensus.model.MembershipEntry;
import io.rejoindb.platform.disk.Checksums;
import io.rejoindb.platform.disk.Disk;
import io.rejoindb.platform.disk.LocalDisk;
import io.rejoindb.storage.identity.IdentityFiles;
import io.rejoindb.storage.identity.VolumeOwner;
import io.rejoindb.storage.identity.VolumeRefusedException;
import io.rejoindb.storage.identity.VolumeRoot;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class VolumeTest {
  private static final VolumeOwner OWNER = createOwner(0, 1);

  @TempDir Path directory;
  private TestVolume subject;

  @BeforeEach
  void openVolume() throws IOException {
    Files.createDirectory(directory.resolve("lost+found"));
    subject = new TestVolume(directory, OWNER);
    subject.joinHistory();
  }

  @AfterEach
  void closeVolume() throws IOException {
    subject.close();
  }

  @Test
  void everyOpenAddsAGenerationAndKeepsTheRest() throws IOException {
    DurableState before = subject.volume.getState();
    subject.reopen();
    DurableState after = subject.volume.getState();
    assertThat(after.generations()).hasSize(2).doesNotHaveDuplicates();
    assertThat(after).isEqualTo(before.withNewGeneration(after.generations().getLast()));
  }

  @Test
  void aFormatThatALeaderAppliedButNeverAppendedIsInTheIdentity() throws IOException {
    DurableState state = subject.volume.getState();
    subject.volume.saveState(state.withVote(state.term(), state.generations().getLast()));
    subject.stores.entryFormat = GroupFormat.LATEST;

    subject.volume.applyEntries(createEntries(state.term().value(), 1, 3, 10));
    subject.stores.current.requestFlush();

    assertThat(IdentityFiles.read(subject.disk).getFormat()).isEqualTo(GroupFormat.LATEST);
    subject.reopen();
    assertThat(subject.volume.getLogSummary().base())
        .isEqualTo(createPosition(state.term().value(), 3));
  }

  @Test
  void theSummaryHasTheAppliedMembershipAndEveryLaterOne() throws IOException {
    List<LogEntry> entries = new ArrayList<>();
    for (int index = 1; index <= 4; index++) {
      entries.add(
          new MembershipEntry(createPosition(index / 2 + 1, index), new Membership(List.of())));
    }
    subject.volume.appendEntries(entries);
    subject.volume.applyEntries(entries.subList(0, 2));
    subject.stores.current.requestFlush();
    subject.reopen();
    LogSummary summary = subject.volume.getLogSummary();
    assertThat(summary.memberships()).isEqualTo(entries.subList(1, 4));
    assertThat(summary.appliedIndex().value()).isEqualTo(2);
    assertThat(summary.termStarts())
        .containsExactly(createPosition(1, 1), createPosition(2, 2), createPosition(3, 4));
  }

  @Test
  void anotherMemberGroupOrClusterIsRefused() throws IOException {
    VolumeOwner otherCluster =
        new VolumeOwner(new ClusterId(new UUID(9, 9)), OWNER.group(), OWNER.member());
    for (VolumeOwner expectedOwner : List.of(createOwner(0, 2), createOwner(1, 1), otherCluster)) {
      assertRefusedAndUnchanged(expectedOwner, "belongs to member orders-0-1 of group 0");
    }
  }

  @Test
  void aRefusedVolumeGetsNoLockFileAndKeepsItsMode(@TempDir Path other) throws IOException {
    new TestVolume(other, OWNER).close();
    Files.delete(other.resolve(Disk.LOCK_FILE));
    var permissions = PosixFilePermissions.fromString("rwxr-xr-x");
    Files.setPosixFilePermissions(other, permissions);

    try (LocalDisk disk = LocalDisk.lock(other)) {
      assertThatThrownBy(() -> VolumeRoot.open(disk, createOwner(0, 2), LocalDisk.BLOCK_SIZE))
          .isInstanceOf(VolumeRefusedException.class);
    }

    assertThat(other.resolve(Disk.LOCK_FILE)).doesNotExist();
    assertThat(Files.getPosixFilePermissions(other)).isEqualTo(permissions);
  }

  @Test
  void unrelatedFilesAreRefused() throws IOException {
    subject.volume.close();
    for (String name : subject.disk.list(Disk.ROOT)) {
      subject.disk.deleteRecursively(name);
    }
    Files.writeString(directory.resolve("invoices.csv"), "1,2");
    assertRefusedAndUnchanged(OWNER, "unrelated files, such as [invoices.csv]");
  }

  @Test
  void twoDamagedIdentityCopiesAreRefused() throws IOException {
    flipBit(directory.resolve("identity-a"), 30);
    flipBit(directory.resolve("identity-b"), 30);
    assertRefusedAndUnchanged(OWNER, "neither copy");
  }

  @Test
  void anUnknownVersionInEitherCopyIsRefused() throws IOException {
    ByteBuffer copy =
        ByteBuffer.wrap(Files.readAllBytes(directory.resolve("identity-b"))).putInt(16, 99);
    copy.putInt(8, Checksums.compute(copy.slice(16, copy.getInt(12))));
    Files.write(directory.resolve("identity-b"), copy.array());
    assertRefusedAndUnchanged(OWNER, "format version 99");
  }

  @ParameterizedTest
  @ValueSource(strings = {"identity-a", "identity-b"})
  void oneDamagedIdentityCopyIsRepairedWithoutLosingASave(String name) throws IOException {
    flipBit(directory.resolve(name), 19);
    subject.reopen();
    assertThat(subject.volume.getState().term().value()).isEqualTo(7);
    assertThat(IdentityFiles.read(subject.disk).getDamagedNames()).isEmpty();
  }

  @Test
  void aCorruptLogIsSetAside() throws IOException {
    subject.commitEach(createEntries(1, 1, 3, 100));
    flipBit(listSorted(directory.resolve("data-1/log")).getFirst(), BLOCK + 50);
    assertSetAsideAtOpen();
  }

  @Test
  void aCorruptStoreIsSetAside() throws IOException {
    subject.commitEach(createEntries(1, 1, 3, 100));
    subject.stores.current.requestFlush();
    flipBit(directory.resolve("data-1/store/entries"), 50);
    assertSetAsideAtOpen();
  }

  @Test
  void aLostLastBatchIsCorruptionIfTheStoreHasAppliedIt() throws IOException {
    subject.commitEach(createEntries(1, 1, 3, 100));
    subject.stores.current.requestFlush();
    flipBit(listSorted(directory.resolve("data-1/log")).getFirst(), 3 * BLOCK + 50);
    assertSetAsideAtOpen();
  }

  @Test
  void aStoreThatIsBehindTheCompactedLogIsCorruption() throws IOException {
    subject.commitEach(createEntries(1, 1, 100, 100));
    Files.delete(directory.resolve("data-1/store/entries"));
    assertSetAsideAtOpen();
  }

  @Test
  void settingDataAsideDeletesNothing() throws IOException {
    subject.commitEach(createEntries(1, 1, 3, 100));
    Map<Path, String> before = fingerprintTree(directory.resolve("data-1/log"));
    subject.volume.getRepair().setDataAside();
    subject.reopen();
    subject.volume.runMaintenance();
    assertEmptyWithTerm(List.of());
    assertThat(fingerprintTree(directory.resolve("set-aside-1/log"))).isEqualTo(before);
  }

  @Test
  void replacedDataCanBeRestoredAndSetAsideAgain() throws IOException {
    List<LogEntry> entries = createEntries(1, 1, 3, 100);
    subject.commitEach(entries);
    DurableState before = subject.volume.getState();
    subject.volume.getRepair().setReplacedDataAside();
    subject.reopen();
    assertEmptyWithTerm(List.of());
    subject.volume.saveState(
        subject.volume.getState().withHistory(before.history().advanceToEpoch(1, new Random(1))));
    subject.volume.close();

    ReplacedData.restoreDirectory(subject.disk, "set-aside-1", StorageOptions.DEFAULT);

    assertThat(ReplacedData.listDirectories(subject.disk)).containsOnlyKeys("set-aside-2");

    subject.reopen();
    assertThat(subject.readFrom(1)).isEqualTo(entries);
    assertThat(subject.volume.getState().history()).isEqualTo(before.history());
    assertThat(subject.volume.getState().generations()).containsAll(before.generations());
  }

  @Test
  void compactionBoundsTheLogAndNeverPassesTheFlushedIndex() throws IOException {
    List<LogEntry> entries = createEntries(1, 1, 200, 100);
    subject.commitEach(entries);
    long base = subject.volume.runMaintenance().index().value();
    assertThat(base)
        .isPositive()
        .isLessThanOrEqualTo(subject.stores.current.getFlushedIndex().value());
    assertThat(listSorted(directory.resolve("data-1/log"))).hasSizeLessThanOrEqualTo(8);
    assertThat(subject.readFrom(base)).isEmpty();
    assertThat(subject.readFrom(base + 1)).isEqualTo(entries.subList((int) base, 200));
  }

  @Test
  void aPinHoldsTheLogUpToItsOwnBound() throws IOException {
    subject.volume.retainLog(new LogIndex(1));
    subject.commitEach(createEntries(1, 1, 50, 100));
    assertThat(subject.readFrom(1)).hasSize(50);
    subject.commitEach(createEntries(1, 51, 120, 100));
    assertThat(subject.readFrom(1)).isEmpty();
    assertThat(subject.readFrom(65)).hasSize(56);
  }

  private void assertRefusedAndUnchanged(VolumeOwner expectedOwner, String reason)
      throws IOException {
    subject.volume.close();
    Map<Path, String> before = fingerprintTree(directory);
    assertThatThrownBy(() -> subject.openAs(expectedOwner))
        .isInstanceOf(VolumeRefusedException.class)
        .hasMessageContaining(reason);
    assertThat(fingerprintTree(directory)).isEqualTo(before);
  }

  private void assertSetAsideAtOpen() throws IOException {
    List<GenerationId> tombstones =
        subject.volume.getState().generations().stream().map(GenerationId::toTombstone).toList();
    subject.reopen();
    assertThat(subject.volume.getCorruptionFoundAtOpen()).isNotNull();
    assertThat(directory.resolve("set-aside-1/log")).isNotEmptyDirectory();
    assertEmptyWithTerm(tombstones);
  }

  private void assertEmptyWithTerm(List<GenerationId> tombstones) {
    assertThat(subject.volume.getLogSummary()).isEqualTo(LogSummary.EMPTY);
    assertThat(subject.volume.getState().generations())
        .hasSize(tombstones.size() + 1)
        .containsAll(tombstones);
    assertThat(subject.volume.getState().history()).isNull();
    assertThat(subject.volume.getState().term().value()).isEqualTo(7);
  }
}
