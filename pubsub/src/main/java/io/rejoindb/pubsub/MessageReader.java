package io.rejoindb.pubsub;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.Objects.requireNonNull;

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
import java.util.Set;
import java.util.concurrent.TimeUnit;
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

  private static final int ANY_GROUP = -1;

  private final EngineHost host;
  private final byte[] prefix;
  private final Listener listener;
  private final Map<Integer, GroupReader> readersByGroup = new LinkedHashMap<>();
  private final BitSet neededSlots = new BitSet();

  /** The needed slots that have been served by a group while it was read. */
  private final FollowedSlots followedSlots = new FollowedSlots();

  /** The presumed owners, or {@link RoutingEngine#UNKNOWN_GROUP}, of the searches in flight. */
  private final Set<Integer> searchedGroups = new HashSet<>();

  /** The groups that have got followed slots and have yet to confirm that, and those slots. */
  private final Map<Integer, BitSet> movedSlotsByGroup = new HashMap<>();

  private RoutingEngine engine;
  private boolean isClosed;
  private boolean isSearchScheduled;

  /** Its methods may close the reader. */
  interface Listener {
    void onMessage(ChannelMessage message);

    /** {@link #isFollowing} may have changed. */
    void onSlotsFollowed();

    /** Messages may have been missed. The listener must close the reader. */
    void onGap();

    /** A replica refuses the password of the engine. */
    void onPasswordRejected();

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
    return followedSlots.containsAll(slots);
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
    } else if (!isClosed
        && reply instanceof Reply.SimpleError error
        && error.message().contains("WRONGPASS")) {
      listener.onPasswordRejected(); // The engine reports it as the cause of a timeout.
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
    for (GroupReader reader : readersByGroup.values()) {
      BitSet servedSlots = (BitSet) neededSlots.clone();
      servedSlots.and(reader.servedSlots);
      followedSlots.addSlots(servedSlots, reader.latestStart);
      missingSlots.andNot(servedSlots);
    }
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
    var _ =
        engine.submit(
            encodeStart(slot, ANY_GROUP),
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
                          || movedSlotsByGroup.containsKey(start.groupId())
                          || !tryAddGroup(start, slot)) {
                        scheduleSearch();
                      }
                    }));
  }

  /** Starts to read a group that has got {@code movedSlots}, and may have lost them. */
  private void followHandoff(BitSet movedSlots, int groupId) {
    GroupReader reader = readersByGroup.get(groupId);
    if (reader != null && !reader.isStartProven) {
      listener.onGap();
      return;
    }
    BitSet earlierSlots = movedSlotsByGroup.putIfAbsent(groupId, movedSlots);
    if (earlierSlots == null) {
      requestHandoff(movedSlots.nextSetBit(0), groupId);
    } else {
      earlierSlots.or(movedSlots);
    }
  }

  private void requestHandoff(int slot, int groupId) {
    int movedCount = requireNonNull(movedSlotsByGroup.get(groupId)).cardinality();
    engine.submitToGroup(
        encodeStart(slot, groupId),
        slot,
        groupId,
        reply ->
            takeReply(
                reply,
                () -> {
                  if (hasCode(reply, MessageBatch.REMOVED_CODE)) {
                    listener.onGap();
                  } else if (reply instanceof Reply.SimpleError
                      || requireNonNull(movedSlotsByGroup.get(groupId)).cardinality() != movedCount
                      || !tryAddGroup(MessageStart.parseReply(reply), slot)) {
                    schedule(SEARCH_DELAY_NANOS, () -> requestHandoff(slot, groupId));
                  }
                }));
  }

  /** Returns false if {@code start} must be requested again. */
  private boolean tryAddGroup(MessageStart start, int slot) {
    GroupReader reader = readersByGroup.get(start.groupId());
    if (reader != null && start.committedIndex() < reader.handoffIndex) {
      return false; // It may name a slot whose release has already been read.
    }
    BitSet movedSlots = movedSlotsByGroup.remove(start.groupId());
    long startIndex = reader == null ? followedSlots.findStartIndex(start) : reader.lastIndex;
    if (startIndex == MessageStart.UNKNOWN_INDEX
        || (movedSlots != null && !followedSlots.areClaimed(movedSlots, start))) {
      listener.onGap();
      return true;
    }
    if (reader == null) {
      reader = new GroupReader(start, slot, startIndex);
      readersByGroup.put(start.groupId(), reader);
    }
    reader.latestStart = start;
    reader.servedSlots = (BitSet) start.servedSlots().clone();
    reader.read();
    searchOwners();
    return true;
  }

  private static boolean hasCode(Reply reply, String code) {
    return reply instanceof Reply.SimpleError error && error.code().equals(code);
  }

  /** Release 0.3.0 refuses a batch of over 8 MiB for ever. The engine reports that as a cause. */
  private static boolean isBatchTooLarge(Reply reply) {
    return reply instanceof Reply.SimpleError error
        && error.message().contains("no memory is left for a reply of this size");
  }

  private static byte[][] encodeStart(int slot, int groupId) {
    return encodeCommand("START", slot, groupId, encodeWord(0));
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
    /**
     * Those of {@link #latestStart} that the group has kept since. Only that names their epochs.
     */
    BitSet servedSlots = new BitSet();

    MessageStart latestStart;

    /** The end of the last batch with a release. */
    long handoffIndex;

    /** See {@link FollowedSlots#canProveStart}. */
    final boolean isStartProven;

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
      latestStart = start;
      isStartProven = followedSlots.canProveStart(start);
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
          reply -> takeReply(reply, () -> finishRead(reply)));
    }

    private void finishRead(Reply reply) {
      isReading = false;
      boolean isRemoved = hasCode(reply, MessageBatch.REMOVED_CODE);
      if (isRemoved && isDrained) {
        engine.removeWaiter(wakeId);
        readersByGroup.remove(groupId);
      } else if (isRemoved || hasCode(reply, MessageBatch.GAP_CODE) || isBatchTooLarge(reply)) {
        listener.onGap();
      } else if (reply instanceof Reply.SimpleError) {
        // A ballot may give its slots to another group while it is down.
        retainSlots(new BitSet());
      } else {
        takeBatch(MessageBatch.parseReply(reply));
      }
    }

    private void takeBatch(MessageBatch batch) {
      batch.messages().forEach(listener::onMessage);
      lastIndex = batch.lastIndex();
      BitSet keptSlots = (BitSet) batch.servedSlots().clone();
      for (MessageBatch.Handoff handoff : batch.handoffs()) {
        handoffIndex = lastIndex;
        keptSlots.clear(handoff.firstSlot(), handoff.lastSlot() + 1);
        BitSet movedSlots = followedSlots.selectMovedSlots(handoff);
        if (!movedSlots.isEmpty()) {
          runUnlessClosed(() -> followHandoff(movedSlots, handoff.recipientId()));
        }
      }
      isDrained = batch.isComplete() && !batch.servedSlots().intersects(neededSlots);
      runUnlessClosed(() -> retainSlots(keptSlots));
      if (isReadDue) {
        runUnlessClosed(this::read);
      }
    }

    private void retainSlots(BitSet keptSlots) {
      int earlierCount = servedSlots.cardinality();
      servedSlots.and(keptSlots);
      if (servedSlots.cardinality() < earlierCount) {
        searchOwners();
      }
    }
  }
}
