package io.rejoindb.server.volume;

import static java.util.Objects.requireNonNull;

import io.rejoindb.platform.disk.LocalDisk;
import io.rejoindb.records.moves.MoveReply.FreeSpace;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a leader refuses the writes that add data. The volumes of a group fill together,
 * and full ones could neither log a deletion, nor compact, nor start. So it refuses while its own
 * volume is down to a reserve, unless a majority of the members has more, and also while so many
 * others are down to theirs that the rest is no majority.
 */
public final class SpaceGuard {
  private static final long MAX_RESERVE_BYTES = 512 << 20;
  private static final int VOLUME_BYTES_PER_RESERVED_BYTE = 4;

  /** The next check comes before writes at this rate can have reached the reserve. */
  private static final long MAX_BYTES_PER_MILLI = 1 << 20;

  private static final long MIN_INTERVAL_MILLIS = 100;
  private static final long MAX_INTERVAL_MILLIS = 5_000;

  private static final long MAX_PEER_INTERVAL_MILLIS = 300_000;

  private final int memberCount;
  private final Executor blockingExecutor;
  private final BooleanSupplier isLeader;
  private final LongSupplier compactionBytes;
  private final Supplier<CompletableFuture<List<FreeSpace>>> peerSpaceFetcher;
  private final AtomicBoolean isCheckingPeers = new AtomicBoolean();
  private volatile @Nullable LocalDisk volume;
  private volatile @Nullable String shortage;

  /** Applies although the leader has its reserve. */
  private volatile @Nullable String peerShortage;

  private volatile long nextPeerCheckNanos = System.nanoTime();

  /**
   * Creates an idle guard.
   *
   * @param compactionBytes gives the most that a compaction of the store writes
   * @param peerSpaceFetcher gives the free space of each other data member that answers
   */
  public SpaceGuard(
      int memberCount,
      Executor blockingExecutor,
      BooleanSupplier isLeader,
      LongSupplier compactionBytes,
      Supplier<CompletableFuture<List<FreeSpace>>> peerSpaceFetcher) {
    this.memberCount = memberCount;
    this.blockingExecutor = blockingExecutor;
    this.isLeader = isLeader;
    this.compactionBytes = compactionBytes;
    this.peerSpaceFetcher = peerSpaceFetcher;
  }

  /** Checks {@code disk} from now on, until the executor stops. */
  public synchronized void attachVolume(LocalDisk disk) {
    boolean isFirst = volume == null;
    volume = disk;
    if (isFirst) {
      scheduleCheck(0);
    }
  }

  /** Returns why growth is refused, or null if it is not. Any thread may call it. */
  public @Nullable String findShortage() {
    String own = shortage;
    return own != null ? own : peerShortage;
  }

  /**
   * One compaction can rewrite all of a small store. If it fills the disk, a concurrent flush
   * fails, and RocksDB stops writes for 5 s. Half of the smallest reserve remains for the log
   * meanwhile.
   */
  static long computeReserveBytes(long volumeBytes, long compactionBytes) {
    long minBytes = volumeBytes / VOLUME_BYTES_PER_RESERVED_BYTE;
    return Math.min(MAX_RESERVE_BYTES, Math.max(minBytes, compactionBytes + minBytes / 2));
  }

  private void scheduleCheck(long delayMillis) {
    Executor delayed =
        CompletableFuture.delayedExecutor(delayMillis, TimeUnit.MILLISECONDS, blockingExecutor);
    // The check fails while the volume is closed.
    var _ =
        CompletableFuture.supplyAsync(this::checkSpace, delayed)
            .thenCompose(interval -> interval)
            .exceptionally(_ -> MAX_INTERVAL_MILLIS)
            .thenAccept(this::scheduleCheck);
  }

  /** Returns the milliseconds until the next check. */
  private CompletableFuture<Long> checkSpace() {
    LocalDisk disk = requireNonNull(volume);
    long ownTotalBytes = disk.getTotalBytes();
    long storeBytes = compactionBytes.getAsLong();
    long reserveBytes = computeReserveBytes(ownTotalBytes, storeBytes);
    // A member of an earlier release does not report its volume's size.
    ToLongFunction<FreeSpace> computeSpareBytes =
        peer ->
            peer.availableBytes()
                - computeReserveBytes(
                    peer.totalBytes() > 0 ? peer.totalBytes() : ownTotalBytes, storeBytes);
    long freeBytes = disk.getAvailableBytes();
    boolean isLeading = isLeader.getAsBoolean();
    if (freeBytes >= reserveBytes && isLeading) {
      checkPeersIfDue(computeSpareBytes);
    } else {
      peerShortage = null;
      nextPeerCheckNanos = System.nanoTime();
    }
    if (freeBytes >= reserveBytes || !isLeading) {
      shortage = null;
      long intervalMillis = computeIntervalMillis(freeBytes - reserveBytes, MAX_INTERVAL_MILLIS);
      return CompletableFuture.completedFuture(
          isLeading
              ? Math.clamp(
                  TimeUnit.NANOSECONDS.toMillis(nextPeerCheckNanos - System.nanoTime()),
                  MIN_INTERVAL_MILLIS,
                  intervalMillis)
              : intervalMillis);
    }
    return peerSpaceFetcher
        .get()
        .thenApply(peers -> {
          long count =
              peers.stream().filter(peer -> computeSpareBytes.applyAsLong(peer) >= 0).count();
          shortage =
              count > memberCount / 2
                  ? null
                  : "the leader has %d MiB free, and only %d of %d members have the reserve of %d MiB"
                      .formatted(freeBytes >> 20, count, memberCount, reserveBytes >> 20);
          return MIN_INTERVAL_MILLIS;
        });
  }

  /** Does not wait for the answers, since a silent member would delay the leader's own checks. */
  private void checkPeersIfDue(ToLongFunction<FreeSpace> computeSpareBytes) {
    if (System.nanoTime() - nextPeerCheckNanos < 0) {
      return;
    }
    schedulePeerCheck(MIN_INTERVAL_MILLIS);
    if (isCheckingPeers.compareAndSet(false, true)) {
      var _ =
          peerSpaceFetcher
              .get()
              .thenAccept(peers -> judgePeers(peers, computeSpareBytes))
              .whenComplete((_, _) -> isCheckingPeers.set(false));
    }
  }

  /** A member that does not answer counts as having space, so a restart refuses no write. */
  private void judgePeers(List<FreeSpace> peers, ToLongFunction<FreeSpace> computeSpareBytes) {
    long[] spareBytes = peers.stream().mapToLong(computeSpareBytes).sorted().toArray();
    int blockingCount = memberCount - memberCount / 2;
    boolean isKnown = spareBytes.length >= blockingCount;
    peerShortage =
        isKnown && spareBytes[blockingCount - 1] < 0
            ? "%d of %d members have less free space than their reserve"
                .formatted(
                    Arrays.stream(spareBytes).filter(bytes -> bytes < 0).count(), memberCount)
            : null;
    schedulePeerCheck(
        isKnown
            ? computeIntervalMillis(
                spareBytes[blockingCount - 1],
                peers.size() == memberCount - 1 ? MAX_PEER_INTERVAL_MILLIS : MAX_INTERVAL_MILLIS)
            : MAX_INTERVAL_MILLIS);
  }

  private void schedulePeerCheck(long delayMillis) {
    nextPeerCheckNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(delayMillis);
  }

  private static long computeIntervalMillis(long spareBytes, long maxMillis) {
    return Math.clamp(spareBytes / MAX_BYTES_PER_MILLI, MIN_INTERVAL_MILLIS, maxMillis);
  }
}
