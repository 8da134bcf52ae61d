package io.rejoindb.client;

import io.rejoindb.resp.ProgressMessages;
import io.rejoindb.resp.Reply;
import io.rejoindb.resp.RespVersion;
import io.rejoindb.resp.TokenErrors;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.StringJoiner;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** What all I/O threads of a client share, above all the cluster id and the watermarks. */
final class ClusterIdentity {
  static final byte[][] WATERMARK_REQUEST = Arguments.encodeAll("RJ.WATERMARK");

  private static final byte[][] RESP3_REQUEST = Arguments.encodeAll("HELLO", "3");

  /** Separates the history id of a saved watermark from the ranges of {@link #slotEpochs}. */
  private static final String RANGES_SEPARATOR = "/";

  final SlotEpochs slotEpochs = new SlotEpochs();
  final ConnectionBudget connectionBudget = new ConnectionBudget();
  final KnownServers knownServers = new KnownServers();

  private final AtomicReference<@Nullable String> clusterId;
  private final ConcurrentHashMap<Integer, Watermark> watermarks = new ConcurrentHashMap<>();
  private final AtomicInteger clearCount = new AtomicInteger();

  ClusterIdentity(@Nullable String clusterId, List<Watermark> initialWatermarks) {
    this.clusterId = new AtomicReference<>(clusterId);
    for (Watermark saved : initialWatermarks) {
      String[] parts = saved.historyId().split(RANGES_SEPARATOR, 2);
      advanceWatermark(saved.withHistoryId(parts[0]));
      if (parts.length > 1) {
        slotEpochs.recordRanges(saved.groupId(), SlotEpochs.parseRanges(parts[1]));
      }
    }
  }

  Optional<String> getClusterId() {
    return Optional.ofNullable(clusterId.get());
  }

  List<Watermark> getWatermarks() {
    Map<Integer, StringJoiner> rangesByGroup = slotEpochs.formatRangesByGroup();
    return watermarks.values().stream()
        .map(watermark -> {
          StringJoiner ranges = rangesByGroup.get(watermark.groupId());
          return ranges == null
              ? watermark
              : watermark.withHistoryId(watermark.historyId() + RANGES_SEPARATOR + ranges);
        })
        .sorted(Comparator.comparingInt(Watermark::groupId))
        .toList();
  }

  void clearWatermarks() {
    watermarks.clear();
    slotEpochs.clearOwners();
    clearCount.incrementAndGet();
  }

  /** A session that was requested at a lower count may have a cleared watermark. */
  int getClearCount() {
    return clearCount.get();
  }

  /** Pins the cluster id in a reply to {@code RJ.WATERMARK}; false if another id is pinned. */
  boolean pinClusterId(Reply watermarkReply) {
    String reportedId = Replies.toText(Replies.toList(watermarkReply).get(0));
    clusterId.compareAndSet(null, reportedId);
    return reportedId.equals(clusterId.get());
  }

  /** Records the position in a reply to {@code RJ.WATERMARK} or in a push message, if any. */
  void recordWatermark(Reply watermarkReply) {
    if (watermarkReply instanceof Reply.SimpleError) {
      return;
    }
    List<Reply> fields = Replies.toList(watermarkReply);
    if (fields.get(2) instanceof Reply.Bulk historyId) {
      int groupId = (int) Replies.toLong(fields.get(1));
      advanceWatermark(
          new Watermark(
              groupId,
              historyId.toText(),
              Replies.toLong(fields.get(3)),
              Replies.toLong(fields.get(4))));
      slotEpochs.recordRanges(groupId, SlotEpochs.listRanges(watermarkReply));
    }
  }

  /** Returns the {@code RJ.SESSION} request for any member. The cluster id must be pinned. */
  byte[][] createSessionRequest() {
    return Arguments.encodeAll("RJ.SESSION", getClusterId().orElseThrow());
  }

  /** Returns the handshake for a member of a group, with that group's watermark if there is one. */
  List<byte[][]> createHandshake(int groupId, ClientSettings settings) {
    // Concurrent calls have no order, so one refused write need not stop the others.
    Arguments capabilities =
        new Arguments(
            "CLIENT",
            "CAPA",
            "independent-writes",
            "group-redirects",
            "feed-progress",
            "elapsed-time",
            "watermark-push",
            TokenErrors.CAPABILITY,
            ProgressMessages.CAPABILITY);
    if (settings.isProxy()) {
      capabilities.add("multiplexed");
      capabilities.add("wait-key-indexes");
    }
    if (settings.usesRollbackProofs()) {
      capabilities.add("rollback-proofs");
    }
    return settings.version() == RespVersion.RESP2
        ? List.of(createSessionRequest(groupId), capabilities.toArray())
        : List.of(RESP3_REQUEST, createSessionRequest(groupId), capabilities.toArray());
  }

  byte[][] createSessionRequest(int groupId) {
    Arguments request = new Arguments().addAll(createSessionRequest()).add(groupId);
    Watermark watermark = watermarks.get(groupId);
    if (watermark != null) {
      request.add(watermark.historyId());
      request.add(watermark.epoch()).add(watermark.commitIndex());
    }
    return request.toArray();
  }

  private void advanceWatermark(Watermark watermark) {
    watermarks.merge(watermark.groupId(), watermark, Watermark::merge);
  }
}
