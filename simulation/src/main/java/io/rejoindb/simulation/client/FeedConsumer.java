package io.rejoindb.simulation.client;

import static io.rejoindb.simulation.kernel.EventLoop.MICROSECOND;
import static io.rejoindb.simulation.kernel.EventLoop.MILLISECOND;
import static io.rejoindb.simulation.kernel.EventLoop.SECOND;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;

import io.netty.buffer.Unpooled;
import io.rejoindb.consensus.message.Envelope;
import io.rejoindb.consensus.message.Message;
import io.rejoindb.consensus.model.HistoryId;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.consensus.model.Peer;
import io.rejoindb.records.feed.FeedCursor;
import io.rejoindb.records.feed.FeedCursorCodec;
import io.rejoindb.records.keyspace.KeyspaceReader;
import io.rejoindb.records.keyspace.ReadTime;
import io.rejoindb.records.keyspace.RecordCursor;
import io.rejoindb.records.keyspace.StoredRecord;
import io.rejoindb.records.store.RowFamily;
import io.rejoindb.records.store.RowReader;
import io.rejoindb.records.store.ScanOrder;
import io.rejoindb.resp.Reply;
import io.rejoindb.resp.ReplyDecoder;
import io.rejoindb.resp.feed.ChangeBatch;
import io.rejoindb.resp.feed.ChangeBatchCodec;
import io.rejoindb.resp.feed.CommittedTransaction;
import io.rejoindb.resp.feed.RecordMirror;
import io.rejoindb.simulation.host.Cluster;
import io.rejoindb.simulation.host.CoreHost;
import io.rejoindb.simulation.host.Observer;
import io.rejoindb.simulation.kernel.EventLoop;
import io.rejoindb.simulation.kernel.SeededRandom;
import io.rejoindb.simulation.kernel.Violation;
import io.rejoindb.simulation.serving.ServingHost;
import io.rejoindb.simulation.serving.ServingHosts;
import io.rejoindb.simulation.serving.ServingPath;
import io.rejoindb.simulation.serving.SimulatedChannel;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Follows the change feed through any leader, deposed ones too, and starts again with a copy when
 * its cursor is refused. Its mirror must equal the store at each position that both have stopped
 * at.
 */
final class FeedConsumer implements Observer {
  private static final String INVARIANT = "FeedReproducesTheStore";
  private static final long REPLY_TIMEOUT = 2 * SECOND;
  private static final long CATCH_UP_TIMEOUT = 60 * SECOND;

  private final Cluster cluster;
  private final ServingHosts hosts;
  private final EventLoop loop;
  private final SeededRandom random;
  private final Map<HistoryId, NavigableMap<LogIndex, RowReader>> storeStates = new HashMap<>();

  private RecordMirror mirror = new RecordMirror();
  private @Nullable ChangeBatch lastBatch;
  private @Nullable FeedConnection connection;
  private long comparisonCount;
  private boolean isStopped;

  FeedConsumer(Cluster cluster, ServingHosts hosts, SeededRandom random) {
    this.cluster = cluster;
    this.hosts = hosts;
    this.random = random;
    loop = cluster.getEnvironment().loop();
    scheduleRequest();
  }

  /** Requires that the consumer reaches a current state of the store. */
  void requireCatchUp() {
    long expectedCount = comparisonCount + 2;
    if (!loop.runUntil(
        () ->
            comparisonCount >= expectedCount
                && lastBatch != null
                && lastBatch.state() == ChangeBatch.State.CURRENT,
        CATCH_UP_TIMEOUT)) {
      throw new Violation(INVARIANT, "the consumer does not catch up after the load has ended");
    }
  }

  void stop() {
    isStopped = true;
    if (connection != null) {
      connection.close();
    }
  }

  @Override
  public void onStoreChanged(CoreHost core, HistoryId history, LogIndex index, long digest) {
    var states = storeStates.computeIfAbsent(history, _ -> new TreeMap<>());
    if (states.isEmpty() || index.isAfter(states.lastKey())) {
      states.put(index, core.getStorage().getRows().getLatestRows());
    }
  }

  private void scheduleRequest() {
    loop.schedule(random.drawLogUniform(100 * MICROSECOND, 200 * MILLISECOND), this::sendRequest);
  }

  private void sendRequest() {
    if (isStopped) {
      return;
    }
    if (connection == null) {
      List<CoreHost> leaders = cluster.listServingCores();
      if (leaders.isEmpty()) {
        scheduleRequest();
        return;
      }
      connection = new FeedConnection(hosts.getHost(random.drawElement(leaders).getProcess()));
    }
    lastBatch = random.drawChance(0.03) ? null : lastBatch;
    connection.sendCommand(
        "RJ.CHANGES k "
            + (lastBatch == null ? "NOW COPY 0" : lastBatch.cursor())
            + (random.nextBoolean() ? " BLOCK 300" : ""));
  }

  private void handleBatch(ChangeBatch batch) {
    mirror = lastBatch == null ? new RecordMirror() : mirror;
    long previousIndex = lastBatch == null ? 0 : parseCursor(lastBatch).position().index().value();
    for (CommittedTransaction transaction : batch.transactions()) {
      if (!transaction.isCopy() && transaction.index() <= previousIndex) {
        throw new Violation(INVARIANT, "entry " + transaction.index() + " is delivered twice");
      }
      try {
        mirror.applyChanges(transaction.changes());
      } catch (IllegalStateException missingBase) {
        throw new Violation(INVARIANT, missingBase.toString());
      }
    }
    lastBatch = batch;
    FeedCursor.Stream cursor = parseCursor(batch);
    var states = storeStates.getOrDefault(cursor.historyId(), new TreeMap<>());
    RowReader rows = states.get(cursor.position().index());
    if (rows != null && batch.state() != ChangeBatch.State.COPYING) {
      states.headMap(cursor.position().index()).clear();
      comparisonCount++;
      if (!mirror.getRecords().equals(readRecords(rows))) {
        throw new Violation(INVARIANT, "the mirror differs from the store at " + cursor.position());
      }
    }
  }

  private void handleError(Reply.SimpleError error) {
    // A write past the request path can follow the upgrade's entry in the earlier format.
    boolean isCursorRefused =
        error.message().contains("logical changes need")
            || error.code().equals("CURSOREXPIRED")
            || (error.message().contains("forced recovery") && storeStates.size() > 1);
    if (isCursorRefused) {
      cluster.getEnvironment().counters().increment(ServingPath.FEED_CURSOR_REFUSED);
      lastBatch = null;
    } else if (!Set.of("MOVED", "NOTAPPLIED").contains(error.code())
        && !error.message().contains("finalize-upgrade")) {
      throw new Violation(INVARIANT, "the consumer gets " + error.message());
    }
  }

  @Override
  public void onMessageReceived(CoreHost core, Peer sender, Envelope envelope) {
    if (envelope.message() instanceof Message.LogResponse response
        && !response.entries().isEmpty()) {
      cluster.getEnvironment().counters().increment(ServingPath.FEED_READ_FROM_PEER);
    }
  }

  private static FeedCursor.Stream parseCursor(ChangeBatch batch) {
    return (FeedCursor.Stream)
        requireNonNull(FeedCursorCodec.parseCursor(batch.cursor().getBytes(ISO_8859_1)));
  }

  private static Map<String, RecordMirror.MirroredRecord> readRecords(RowReader rows) {
    Map<String, RecordMirror.MirroredRecord> records = new HashMap<>();
    KeyspaceReader keyspace = new KeyspaceReader(rows, new ReadTime(() -> null));
    try (RecordCursor cursor =
        keyspace.openCursor(RowFamily.RECORD.getRange(), ScanOrder.ASCENDING)) {
      for (StoredRecord header; (header = cursor.readNextStoredHeader()) != null; ) {
        StoredRecord record = cursor.readBody(header);
        Map<String, String> fields = new HashMap<>();
        keyspace
            .openHash(record.isString() ? null : record)
            .readAllFields()
            .forEach(field -> fields.put(toText(field.name()), toText(field.value())));
        String value =
            record.isString() ? toText(keyspace.readRange(record, 0, record.getLength())) : "";
        records.put(
            toText(record.getKey()),
            new RecordMirror.MirroredRecord(
                record.getVersion(), record.getExpiryTime(), value, fields));
      }
    }
    return records;
  }

  private static String toText(byte[] bytes) {
    return new String(bytes, ISO_8859_1);
  }

  /** Carries one request at a time, and schedules the next when that has ended. */
  private final class FeedConnection implements SimulatedChannel.RemoteEnd {
    private final SimulatedChannel channel;
    private final ReplyDecoder decoder = new ReplyDecoder();
    private int requestCount;
    private int replyCount;

    FeedConnection(ServingHost host) {
      channel = host.acceptConnection(this);
    }

    void sendCommand(String command) {
      cluster.getEnvironment().trace().recordMessage("feed", () -> command);
      channel.addReceivedBytes(Unpooled.wrappedBuffer((command + "\r\n").getBytes(ISO_8859_1)));
      int number = ++requestCount;
      loop.schedule(
          random.drawChance(0.02)
              ? random.drawLogUniform(MICROSECOND, 20 * MILLISECOND)
              : REPLY_TIMEOUT,
          () -> {
            if (replyCount < number) {
              close();
            }
          });
    }

    @Override
    public void onBytesSent() {
      loop.schedule(10 * MICROSECOND, this::readReply);
    }

    @Override
    public void onClosed() {
      loop.schedule(0, this::close);
    }

    void close() {
      if (equals(connection)) {
        connection = null;
        channel.resetConnection();
        if (replyCount < requestCount) {
          scheduleRequest();
        }
      }
    }

    private void readReply() {
      Reply reply = equals(connection) ? decoder.decode(channel.takeSentBytes()) : null;
      if (reply == null) {
        return;
      }
      replyCount++;
      scheduleRequest();
      if (reply instanceof Reply.SimpleError error) {
        cluster.getEnvironment().trace().recordMessage("feed", error::message);
        handleError(error);
        close();
      } else {
        handleBatch(ChangeBatchCodec.decodeBatch(reply));
      }
    }
  }
}
