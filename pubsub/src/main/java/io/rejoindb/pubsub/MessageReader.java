package io.rejoindb.pubsub;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.rejoindb.client.EngineHost;
import io.rejoindb.client.RoutingEngine;
import io.rejoindb.client.SlotKeys;
import io.rejoindb.commands.channel.ChannelMessage;
import io.rejoindb.commands.channel.MessageBatch;
import io.rejoindb.commands.channel.MessageStart;
import io.rejoindb.resp.Reply;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Reads the messages of the groups that own some slots, each in the order of its log. It goes on
 * reading a group that loses them, also reads each group that gets them, and reports a gap unless
 * it can prove that it has missed no message. Confined to its host's loop.
 */
final class MessageReader {
  /** Without a wake-up, each group is read this often, which keeps its position recent. */
  private static final long TICK_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final long SEARCH_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  /** A search's reply is used only if it arrives within this time, which its age includes. */
  private static final long MAX_SEARCH_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final int ANY_GROUP = -1;

  private final EngineHost host;
  private final byte[] prefix;
  private final Listener listener;
  private final Map<Integer, GroupReader> readersByGroup = new LinkedHashMap<>();
  private final BitSet neededSlots = new BitSet();

  /** The needed slots that have been served by a group while it was read. */
  private final BitSet followedSlots = new BitSet();

  /** The presumed owners, or {@link RoutingEngine#UNKNOWN_GROUP}, of the searches in flight. */
  private final Set<Integer> searchedGroups = new HashSet<>();

  /** The groups without a reader that have got a followed slot, and a time before they did. */
  private final Map<Integer, Long> handoffNanosByGroup = new HashMap<>();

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

  /** After a rollback, a position stands for other entries. The next reader starts without any. */
  private void takeReply(Reply reply, Runnable handler) {
    if (!isClosed && hasCode(reply, "ROLLEDBACK")) {
      engine.clearWatermarks();
      listener.onGap();
    }
    runUnlessClosed(handler);
  }

  private void runTick() {
    schedule(TICK_NANOS, this::runTick);
    readersByGroup.values().forEach(GroupReader::read);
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
    long sinceNanos =
        LongStream.concat(
                lossNanos.stream(),
                readersByGroup.values().stream()
                    .filter(reader -> reader.servedSlots.intersects(followedSlots))
                    .mapToLong(reader -> reader.confirmedNanos))
            .reduce(startNanos, MessageReader::selectEarlier);
    var _ =
        engine.submit(
            encodeStart(slot, ANY_GROUP, startNanos - sinceNanos),
            slot,
            false,
            reply ->
                takeReply(
                    reply,
                    () -> {
                      searchedGroups.remove(groupHint);
                      MessageStart start =
                          reply instanceof Reply.Array ? MessageStart.parseReply(reply) : null;
                      if (start == null
                          || !start.servedSlots().get(slot)
                          || !tryAddGroup(start, slot, sinceNanos, startNanos)) {
                        scheduleSearch();
                      }
                    }));
  }

  /** Starts to read a group that has got a slot after {@code sinceNanos}, and may have lost it. */
  private void followHandoff(int slot, int groupId, long sinceNanos) {
    if (!readersByGroup.containsKey(groupId)) {
      boolean isRequested = handoffNanosByGroup.containsKey(groupId);
      handoffNanosByGroup.merge(groupId, sinceNanos, MessageReader::selectEarlier);
      if (!isRequested) {
        requestHandoff(slot, groupId);
      }
    }
  }

  private void requestHandoff(int slot, int groupId) {
    Long sinceNanos = handoffNanosByGroup.get(groupId);
    if (sinceNanos == null) {
      return;
    }
    long startNanos = host.getNanos();
    engine.submitToGroup(
        encodeStart(slot, groupId, startNanos - sinceNanos),
        slot,
        groupId,
        reply ->
            takeReply(
                reply,
                () -> {
                  if (hasCode(reply, MessageBatch.REMOVED_CODE)) {
                    handoffNanosByGroup.remove(groupId);
                  } else if (reply instanceof Reply.SimpleError
                      || !tryAddGroup(
                          MessageStart.parseReply(reply), slot, sinceNanos, startNanos)) {
                    schedule(SEARCH_DELAY_NANOS, () -> requestHandoff(slot, groupId));
                  }
                }));
  }

  /**
   * Returns false if {@code start} must be requested again.
   *
   * @param sinceNanos the time from which its request has asked for messages
   * @param startNanos the time of that request
   */
  private boolean tryAddGroup(MessageStart start, int slot, long sinceNanos, long startNanos) {
    GroupReader reader = readersByGroup.get(start.groupId());
    if (reader == null) {
      Long handoffNanos = handoffNanosByGroup.get(start.groupId());
      boolean hasMovedSlots = handoffNanos != null || start.servedSlots().intersects(followedSlots);
      if ((hasMovedSlots && host.getNanos() - startNanos > MAX_SEARCH_NANOS)
          || (handoffNanos != null && handoffNanos - sinceNanos < 0)) {
        return false;
      }
      if (hasMovedSlots && start.earlierIndex() == MessageStart.UNKNOWN_INDEX) {
        listener.onGap();
        return true;
      }
      reader =
          new GroupReader(
              start, slot, hasMovedSlots ? start.earlierIndex() : start.committedIndex());
      reader.confirmedNanos = hasMovedSlots ? sinceNanos : startNanos;
      readersByGroup.put(start.groupId(), reader);
      handoffNanosByGroup.remove(start.groupId());
    }
    reader.servedSlots.or(start.servedSlots());
    reader.read();
    searchOwners();
    return true;
  }

  private static long selectEarlier(long firstNanos, long secondNanos) {
    return firstNanos - secondNanos < 0 ? firstNanos : secondNanos;
  }

  private static boolean hasCode(Reply reply, String code) {
    return reply instanceof Reply.SimpleError error && error.code().equals(code);
  }

  private static byte[][] encodeStart(int slot, int groupId, long ageNanos) {
    return encodeCommand(
        "START",
        slot,
        groupId,
        encodeWord(TimeUnit.NANOSECONDS.toMillis(ageNanos + MAX_SEARCH_NANOS) + 1));
  }

  private static byte[][] encodeCommand(
      String subcommand, int slot, int groupId, byte[]... arguments) {
    return Stream.concat(
            Stream.of(
                encodeWord("RJ.MESSAGES"),
                encodeWord(subcommand),
                SlotKeys.getKey(slot),
                encodeWord(groupId)),
            Stream.of(arguments))
        .toArray(byte[][]::new);
  }

  private static byte[] encodeWord(Object value) {
    return value.toString().getBytes(US_ASCII);
  }

  /** Reads one group, with one call at a time. */
  private final class GroupReader {
    BitSet servedSlots = new BitSet();

    /** What the group had committed at this time has been read. */
    long confirmedNanos;

    private final int groupId;
    private final String historyId;
    private final int slot;
    private long lastIndex;
    private String wakeId = "";

    /** Whether the last reply covered all the group's commits, and showed no needed slot. */
    private boolean isDrained;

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
      if (isReading) {
        return;
      }
      isReading = true;
      long startNanos = host.getNanos();
      engine.submitToGroup(
          encodeCommand(
              "READ",
              slot,
              groupId,
              encodeWord(historyId),
              encodeWord(lastIndex),
              prefix,
              encodeWord(wakeId)),
          slot,
          groupId,
          reply -> takeReply(reply, () -> finishRead(startNanos, reply)));
    }

    private void finishRead(long startNanos, Reply reply) {
      isReading = false;
      boolean isRemoved = hasCode(reply, MessageBatch.REMOVED_CODE);
      if (isRemoved && isDrained) {
        engine.removeWaiter(wakeId);
        readersByGroup.remove(groupId);
      } else if (isRemoved || hasCode(reply, MessageBatch.GAP_CODE)) {
        listener.onGap();
      } else if (reply instanceof Reply.SimpleError) {
        // A ballot may give its slots to another group while it is down.
        updateSlots(new BitSet());
      } else {
        takeBatch(MessageBatch.parseReply(reply), startNanos);
      }
    }

    private void takeBatch(MessageBatch batch, long startNanos) {
      batch.messages().forEach(listener::onMessage);
      lastIndex = batch.lastIndex();
      for (MessageBatch.Handoff handoff : batch.handoffs()) {
        int movedSlot = followedSlots.nextSetBit(handoff.firstSlot());
        if (movedSlot >= 0 && movedSlot <= handoff.lastSlot()) {
          followHandoff(movedSlot, handoff.recipientId(), confirmedNanos);
        }
      }
      isDrained = batch.isComplete() && !batch.servedSlots().intersects(neededSlots);
      updateSlots(batch.servedSlots());
      confirmedNanos = batch.isComplete() ? startNanos : confirmedNanos;
      if (isReadDue) {
        read();
      }
    }

    private void updateSlots(BitSet slots) {
      if (!slots.equals(servedSlots)) {
        if (servedSlots.intersects(followedSlots)) {
          lossNanos =
              OptionalLong.of(selectEarlier(confirmedNanos, lossNanos.orElse(confirmedNanos)));
        }
        servedSlots = slots;
        searchOwners();
      }
    }
  }
}
