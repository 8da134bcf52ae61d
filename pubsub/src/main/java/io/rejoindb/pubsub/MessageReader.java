package io.rejoindb.pubsub;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.rejoindb.client.EngineHost;
import io.rejoindb.client.RoutingEngine;
import io.rejoindb.client.SlotKeys;
import io.rejoindb.commands.channel.ChannelMessage;
import io.rejoindb.commands.channel.MessageBatch;
import io.rejoindb.commands.channel.MessageStart;
import io.rejoindb.commands.channel.ServedRange;
import io.rejoindb.resp.HashSlots;
import io.rejoindb.resp.Reply;
import java.util.BitSet;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * Reads the messages of the groups that own some slots, each in the order of its log. It follows
 * the slots when they move, and reports a gap unless it can prove that it has missed no message.
 * Confined to its host's loop.
 */
final class MessageReader {
  /** Without a wake-up, each group is read this often, which keeps its position recent. */
  private static final long TICK_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final long SEARCH_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  /** A search's reply is used only if it arrives within this time, which its age includes. */
  private static final long MAX_SEARCH_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final EngineHost host;
  private final byte[] prefix;
  private final Listener listener;
  private final Map<Integer, GroupReader> readersByGroup = new LinkedHashMap<>();
  private final BitSet neededSlots = new BitSet();

  /** The needed slots that have been served by a group while it was read. */
  private final BitSet followedSlots = new BitSet();

  /** The presumed owners, or {@link RoutingEngine#UNKNOWN_GROUP}, of the searches in flight. */
  private final Set<Integer> searchedGroups = new HashSet<>();

  /** For each slot, the latest epoch that a group has reported. */
  private final long[] epochs = new long[HashSlots.SLOT_COUNT];

  private RoutingEngine engine;
  private boolean isClosed;
  private boolean isSearchScheduled;

  /** While a followed slot has no known owner: a time at which its last owner still served it. */
  private OptionalLong lossNanos = OptionalLong.empty();

  /** Its methods may close the reader. */
  interface Listener {
    void onMessage(ChannelMessage message);

    /** {@link #isFollowing} may have changed. */
    void onSlotsFollowed();

    /** Messages may have been missed. The listener must close the reader. */
    void onGap();

    void onTick();
  }

  /** It reads only the channels that start with {@code prefix}. */
  MessageReader(EngineHost host, RoutingEngine engine, byte[] prefix, Listener listener) {
    this.host = host;
    this.engine = engine;
    this.prefix = prefix;
    this.listener = listener;
    schedule(TICK_NANOS, this::runTick);
  }

  void addSlots(BitSet slots) {
    if (!isFollowing(slots)) {
      neededSlots.or(slots);
      searchOwners();
    }
  }

  /** Returns whether no message that the owners of {@code slots} commit from now on is missed. */
  boolean isFollowing(BitSet slots) {
    BitSet missingSlots = (BitSet) slots.clone();
    missingSlots.andNot(followedSlots);
    return missingSlots.isEmpty();
  }

  /** The calls of the old engine fail, and are repeated from the same positions. */
  void replaceEngine(RoutingEngine nextEngine) {
    RoutingEngine oldEngine = engine;
    engine = nextEngine;
    readersByGroup.values().forEach(GroupReader::registerWaiter);
    oldEngine.close();
  }

  void close() {
    isClosed = true;
    engine.close();
  }

  private void schedule(long delayNanos, Runnable task) {
    host.getEventLoop().schedule(() -> runUnlessClosed(task), delayNanos, TimeUnit.NANOSECONDS);
  }

  private void runUnlessClosed(Runnable task) {
    if (!isClosed) {
      task.run();
    }
  }

  private void runTick() {
    schedule(TICK_NANOS, this::runTick);
    readersByGroup.values().stream().filter(reader -> !reader.isRetired).forEach(GroupReader::read);
    listener.onTick();
  }

  /** Asks for the owners of the needed slots that no group is known to serve. */
  private void searchOwners() {
    BitSet missingSlots = (BitSet) neededSlots.clone();
    readersByGroup.values().forEach(reader -> missingSlots.andNot(reader.servedSlots));
    if (!missingSlots.intersects(followedSlots)) {
      lossNanos = OptionalLong.empty();
    }
    BitSet servedSlots = (BitSet) neededSlots.clone();
    servedSlots.andNot(missingSlots);
    followedSlots.or(servedSlots);
    missingSlots.stream()
        .forEach(slot -> {
          int groupHint = engine.findGroupHint(slot);
          if (searchedGroups.add(groupHint)) {
            searchOwner(slot, groupHint);
          }
        });
    listener.onSlotsFollowed();
  }

  private void scheduleSearch() {
    if (!isSearchScheduled) {
      isSearchScheduled = true;
      schedule(
          SEARCH_DELAY_NANOS,
          () -> {
            isSearchScheduled = false;
            searchOwners();
          });
    }
  }

  private void searchOwner(int slot, int groupHint) {
    long startNanos = host.getNanos();
    // A slot may also have left a group that has not reported that yet.
    long sinceNanos = lossNanos.orElse(startNanos);
    for (GroupReader reader : readersByGroup.values()) {
      if (!reader.servedSlots.isEmpty() && reader.confirmedNanos - sinceNanos < 0) {
        sinceNanos = reader.confirmedNanos;
      }
    }
    long ageMillis = TimeUnit.NANOSECONDS.toMillis(startNanos - sinceNanos + MAX_SEARCH_NANOS) + 1;
    var _ =
        engine.submit(
            encodeCommand("START", SlotKeys.getKey(slot), encodeWord(ageMillis)),
            slot,
            false,
            reply -> runUnlessClosed(() -> finishSearch(slot, groupHint, startNanos, reply)));
  }

  private void finishSearch(int slot, int groupHint, long startNanos, Reply reply) {
    searchedGroups.remove(groupHint);
    MessageStart start = reply instanceof Reply.Array ? MessageStart.parseReply(reply) : null;
    BitSet servedSlots = ServedRange.listSlots(start == null ? List.of() : start.ranges());
    if (start == null || !servedSlots.get(slot)) {
      scheduleSearch();
      return;
    }
    if (!tryRecordEpochs(start.ranges())) {
      listener.onGap();
      return;
    }
    GroupReader reader = readersByGroup.get(start.groupId());
    if (reader == null || reader.isRetired) {
      boolean hasMovedSlots = servedSlots.intersects(followedSlots);
      if (hasMovedSlots && host.getNanos() - startNanos > MAX_SEARCH_NANOS) {
        scheduleSearch();
        return;
      }
      if (hasMovedSlots && start.earlierIndex() == MessageStart.UNKNOWN_INDEX) {
        listener.onGap();
        return;
      }
      long index = hasMovedSlots ? start.earlierIndex() : start.committedIndex();
      if (reader != null) {
        engine.removeWaiter(reader.wakeId);
        index =
            reader.historyId.equals(start.historyId()) ? Math.max(index, reader.lastIndex) : index;
      }
      reader = new GroupReader(start, slot, index);
      reader.confirmedNanos = startNanos;
      readersByGroup.put(start.groupId(), reader);
    }
    reader.servedSlots.or(servedSlots);
    reader.read();
    searchOwners();
  }

  /** Returns false if a followed slot has meanwhile had an owner that may not have been read. */
  private boolean tryRecordEpochs(List<ServedRange> ranges) {
    for (ServedRange range : ranges) {
      for (int slot = range.first(); slot <= range.last(); slot++) {
        if (followedSlots.get(slot) && range.epoch() > epochs[slot] + 1) {
          return false;
        }
        epochs[slot] = Math.max(epochs[slot], range.epoch());
      }
    }
    return true;
  }

  private static byte[][] encodeCommand(String subcommand, byte[]... arguments) {
    return Stream.concat(
            Stream.of(encodeWord("RJ.MESSAGES"), encodeWord(subcommand)), Stream.of(arguments))
        .toArray(byte[][]::new);
  }

  private static byte[] encodeWord(Object value) {
    return value.toString().getBytes(US_ASCII);
  }

  /** Reads one group, with one call at a time. */
  private final class GroupReader {
    final int groupId;
    final String historyId;
    final int slot;
    BitSet servedSlots = new BitSet();

    /** A time after which the group still had {@link #servedSlots}. */
    long confirmedNanos;

    long lastIndex;
    String wakeId = "";

    /** Whether all its messages are read, and it has no needed slot. */
    boolean isRetired;

    private List<ServedRange> ranges = List.of();
    private boolean isReading;
    private boolean isReadDue;

    GroupReader(MessageStart start, int slot, long lastIndex) {
      groupId = start.groupId();
      historyId = start.historyId();
      this.slot = slot;
      this.lastIndex = lastIndex;
      registerWaiter();
    }

    void registerWaiter() {
      wakeId =
          engine.addGroupWaiter(
              groupId, () -> host.getEventLoop().execute(() -> runUnlessClosed(this::read)));
    }

    void read() {
      isReadDue = isReading;
      if (isReading || isRetired) {
        return;
      }
      isReading = true;
      long startNanos = host.getNanos();
      engine.submitToGroup(
          encodeCommand(
              "READ",
              SlotKeys.getKey(slot),
              encodeWord(groupId),
              encodeWord(historyId),
              encodeWord(lastIndex),
              prefix,
              encodeWord(wakeId)),
          slot,
          groupId,
          reply -> runUnlessClosed(() -> finishRead(startNanos, reply)));
    }

    private void finishRead(long startNanos, Reply reply) {
      isReading = false;
      if (reply instanceof Reply.SimpleError error) {
        if (error.code().equals(MessageBatch.GAP_CODE) || error.code().equals("ROLLEDBACK")) {
          listener.onGap();
        } else {
          // Its slots may be given to another group while it is down.
          updateSlots(new BitSet(), confirmedNanos);
        }
        return;
      }
      MessageBatch batch = MessageBatch.parseReply(reply);
      batch.messages().forEach(listener::onMessage);
      lastIndex = batch.lastIndex();
      if (!batch.ranges().equals(ranges) && !tryRecordEpochs(batch.ranges())) {
        listener.onGap();
        return;
      }
      ranges = batch.ranges();
      BitSet slots = ServedRange.listSlots(ranges);
      isRetired = batch.isComplete() && !slots.intersects(neededSlots) && !isReadDue;
      updateSlots(isRetired ? new BitSet() : slots, startNanos);
      if (isReadDue) {
        read();
      }
    }

    private void updateSlots(BitSet slots, long startNanos) {
      if (!slots.equals(servedSlots)) {
        if (lossNanos.isEmpty() || confirmedNanos - lossNanos.getAsLong() < 0) {
          lossNanos = OptionalLong.of(confirmedNanos);
        }
        servedSlots = slots;
        searchOwners();
      }
      confirmedNanos = startNanos;
    }
  }
}
