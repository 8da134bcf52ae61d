package io.rejoindb.simulation.client;

import static io.rejoindb.simulation.kernel.EventLoop.MICROSECOND;
import static io.rejoindb.simulation.kernel.EventLoop.MILLISECOND;
import static io.rejoindb.simulation.kernel.EventLoop.SECOND;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.buffer.Unpooled;
import io.rejoindb.config.SlotAssignment;
import io.rejoindb.config.SlotSet;
import io.rejoindb.consensus.message.Envelope;
import io.rejoindb.consensus.message.Message;
import io.rejoindb.consensus.model.HistoryId;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.consensus.model.Peer;
import io.rejoindb.records.feed.FeedCursor;
import io.rejoindb.records.keyspace.KeyspaceReader;
import io.rejoindb.records.keyspace.ReadTime;
import io.rejoindb.records.keyspace.RecordCursor;
import io.rejoindb.records.row.StoredRecord;
import io.rejoindb.records.type.collection.CollectionType;
import io.rejoindb.records.type.hash.HashType;
import io.rejoindb.records.type.registry.ValueTypes;
import io.rejoindb.records.type.string.StringReads;
import io.rejoindb.resp.HashSlots;
import io.rejoindb.resp.Reply;
import io.rejoindb.resp.ReplyDecoder;
import io.rejoindb.resp.feed.ChangeBatch;
import io.rejoindb.resp.feed.ChangeBatchCodec;
import io.rejoindb.resp.feed.RecordMirror;
import io.rejoindb.simulation.host.CoreHost;
import io.rejoindb.simulation.host.PassObserver;
import io.rejoindb.simulation.kernel.Environment;
import io.rejoindb.simulation.kernel.EventLoop;
import io.rejoindb.simulation.kernel.SeededRandom;
import io.rejoindb.simulation.kernel.Violation;
import io.rejoindb.simulation.model.ModelState;
import io.rejoindb.simulation.serving.GroupLinks;
import io.rejoindb.simulation.serving.ServingHost;
import io.rejoindb.simulation.serving.ServingPath;
import io.rejoindb.simulation.serving.SimulatedChannel;
import io.rejoindb.store.RowFamily;
import io.rejoindb.store.RowReader;
import io.rejoindb.store.ScanOrder;
import io.rejoindb.store.state.OwnershipRows;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Follows the change feed through any leader, deposed ones too, and starts again with a copy when
 * its cursor is refused. Its mirror must equal the store at each position that both have stopped
 * at.
 */
final class FeedConsumer implements PassObserver {
  static final String INVARIANT = "FeedReproducesTheStore";
  private static final long REPLY_TIMEOUT = 2 * SECOND;
  private static final long CATCH_UP_TIMEOUT = 60 * SECOND;

  /** Substrings of the errors that are valid only after a forced recovery of some group. */
  private static final List<String> FORCED_RECOVERY_ERRORS =
      List.of("forced recovery", "before a ballot", "gave up its copy");

  /** A key of each slot. */
  private static final List<String> KEYS = createKeys();

  private final Environment environment;
  private final GroupLinks links;
  private final EventLoop loop;
  private final SeededRandom random;
  private final Map<HistoryId, NavigableMap<LogIndex, RowReader>> storeStates = new HashMap<>();

  private FeedStreams streams;
  private @Nullable FeedConnection connection;
  private long comparisonCount;
  private boolean isCatchingUp;
  private boolean isStopped;

  FeedConsumer(Environment environment, GroupLinks links, SeededRandom random) {
    this.environment = environment;
    this.links = links;
    this.random = random;
    loop = environment.loop();
    streams = createStreams();
    scheduleRequest();
  }

  /**
   * Requires that the consumer reaches a current state of the store. Random restarts end, since
   * they would hide a stalled cursor.
   */
  void requireCatchUp() {
    isCatchingUp = true;
    long expectedCount = comparisonCount + 2L * links.listGroups().size();
    if (!loop.runUntil(
        () -> comparisonCount >= expectedCount && streams.isCurrent(), CATCH_UP_TIMEOUT)) {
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
      RowReader rows = core.getStorage().getRows().getLatestRows();
      // The start is consistent only if no slot changes its owner meanwhile.
      if (streams.isStarting()
          && !states.isEmpty()
          && !readAssignments(rows).equals(readAssignments(states.lastEntry().getValue()))) {
        streams = createStreams();
      }
      states.put(index, rows);
    }
  }

  private static List<SlotAssignment> readAssignments(RowReader rows) {
    return OwnershipRows.readOwnership(rows, List.of()).assignments();
  }

  private FeedStreams createStreams() {
    return new FeedStreams(links.listGroups(), environment.counters());
  }

  private static List<String> createKeys() {
    Map<Integer, String> keysBySlot = new TreeMap<>();
    for (int number = 0; keysBySlot.size() < HashSlots.SLOT_COUNT; number++) {
      keysBySlot.putIfAbsent(ModelState.computeSlot("k" + number), "k" + number);
    }
    return List.copyOf(keysBySlot.values());
  }

  private void scheduleRequest() {
    loop.schedule(
        random.drawLogUniform(100 * MICROSECOND, 200 * MILLISECOND) / links.listGroups().size(),
        this::sendRequest);
  }

  private void sendRequest() {
    if (isStopped) {
      return;
    }
    if ((random.drawChance(0.03 / links.listGroups().size()) && !isCatchingUp)
        || !(streams.isStarting() || streams.hasAllSlots())) {
      streams = createStreams();
    }
    FeedStreams current = streams;
    FeedStreams.Query query = random.drawElement(current.listQueries());
    if (connection != null && !connection.host.getGroup().equals(query.group())) {
      connection.close();
    }
    ServingHost host =
        connection != null ? connection.host : links.getHosts(query.group()).drawLeader(random);
    if (host == null) {
      scheduleRequest();
      return;
    }
    int slot = host.getOwnership().getOwnedSlots().toBits().nextSetBit(0);
    if (slot < 0 && current.isStarting()) {
      current.skipGroup();
      scheduleRequest();
      return;
    }
    connection = connection != null ? connection : new FeedConnection(host);
    connection.sendCommand(
        "RJ.CHANGES %s %s%s"
            .formatted(
                KEYS.get(Math.max(0, slot)),
                query.arguments(),
                random.nextBoolean()
                    ? " BLOCK " + (links.listGroups().size() == 1 ? 300 : 20)
                    : ""),
        batch -> {
          if (query.handler().test(batch)) {
            compareWithStore(current.mirror, batch);
          }
        });
  }

  private void compareWithStore(RecordMirror mirror, ChangeBatch batch) {
    FeedCursor.Stream cursor = FeedStreams.parseCursor(batch);
    var states = storeStates.getOrDefault(cursor.historyId(), new TreeMap<>());
    RowReader rows = states.get(cursor.position().index());
    if (rows != null && batch.state() != ChangeBatch.State.COPYING) {
      states.headMap(cursor.position().index()).clear();
      comparisonCount++;
      if (!selectRecords(mirror.getRecords(), cursor.slots())
          .equals(readRecords(rows, cursor.slots()))) {
        throw new Violation(INVARIANT, "the mirror differs from the store at " + cursor.position());
      }
    }
  }

  private void handleError(Reply.SimpleError error) {
    // A write past the request path can follow the upgrade's entry in the earlier format.
    boolean isCursorRefused =
        error.message().contains("logical changes need")
            || error.code().equals("CURSOREXPIRED")
            || (FORCED_RECOVERY_ERRORS.stream().anyMatch(error.message()::contains)
                && storeStates.size() > links.listGroups().size());
    if (isCursorRefused) {
      environment.counters().increment(ServingPath.FEED_CURSOR_REFUSED);
      streams = createStreams();
    } else if (!Set.of("MOVED", "NOTAPPLIED").contains(error.code())
        && !error.message().contains("finalize-upgrade")) {
      throw new Violation(INVARIANT, "the consumer gets " + error.message());
    }
  }

  @Override
  public void onMessageReceived(CoreHost core, Peer sender, Envelope envelope) {
    if (envelope.message() instanceof Message.LogResponse response
        && !response.entries().isEmpty()) {
      environment.counters().increment(ServingPath.FEED_READ_FROM_PEER);
    }
  }

  private static Map<String, RecordMirror.MirroredRecord> selectRecords(
      Map<String, RecordMirror.MirroredRecord> records, SlotSet slots) {
    var selected = new HashMap<>(records);
    selected.keySet().removeIf(key -> !slots.contains(ModelState.computeSlot(key)));
    return selected;
  }

  private static Map<String, RecordMirror.MirroredRecord> readRecords(
      RowReader rows, SlotSet slots) {
    Map<String, RecordMirror.MirroredRecord> records = new HashMap<>();
    KeyspaceReader keyspace = new KeyspaceReader(rows, new ReadTime(() -> null));
    try (RecordCursor cursor =
        keyspace.openCursor(RowFamily.RECORD.getRange(), ScanOrder.ASCENDING)) {
      for (StoredRecord header; (header = cursor.readNextStoredHeader()) != null; ) {
        if (!slots.contains(HashSlots.computeSlot(header.getKey()))) {
          continue;
        }
        StoredRecord record = cursor.readBody(header);
        Map<String, String> fields = new HashMap<>();
        String value;
        if (ValueTypes.getType(record) instanceof CollectionType type) {
          value = type.equals(HashType.INSTANCE) ? "" : type.getName();
          type.createReader(keyspace, record)
              .readAllElements()
              .forEach(field -> fields.put(toText(field.name()), toText(field.value())));
        } else {
          value = toText(StringReads.readValue(keyspace, record));
        }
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
    final ServingHost host;
    private final SimulatedChannel channel;
    private final ReplyDecoder decoder = new ReplyDecoder();
    private Consumer<ChangeBatch> batchHandler = _ -> {};
    private int requestCount;
    private int replyCount;

    FeedConnection(ServingHost host) {
      this.host = host;
      channel = host.acceptConnection(this);
    }

    void sendCommand(String command, Consumer<ChangeBatch> handler) {
      batchHandler = handler;
      environment.trace().recordMessage("feed", () -> command);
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
        environment.trace().recordMessage("feed", error::message);
        handleError(error);
        close();
      } else {
        batchHandler.accept(ChangeBatchCodec.decodeBatch(reply));
      }
    }
  }
}
