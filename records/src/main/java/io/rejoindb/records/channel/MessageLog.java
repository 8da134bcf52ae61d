package io.rejoindb.records.channel;

import static java.util.Objects.requireNonNull;

import io.rejoindb.commands.channel.ChannelMessage;
import io.rejoindb.commands.channel.LoggedClaim;
import io.rejoindb.commands.channel.MessageBatch;
import io.rejoindb.commands.channel.MessageStart;
import io.rejoindb.config.SlotAssignment;
import io.rejoindb.config.SlotEpoch;
import io.rejoindb.config.SlotMove;
import io.rejoindb.config.SlotOwnership;
import io.rejoindb.config.SlotRange;
import io.rejoindb.config.SlotSet;
import io.rejoindb.consensus.codec.Decoder;
import io.rejoindb.consensus.model.DataEntry;
import io.rejoindb.consensus.model.LogEntry;
import io.rejoindb.store.RowReader;
import io.rejoindb.store.entry.EntryPayload;
import io.rejoindb.store.state.OwnershipRows;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The messages of the entries that this replica has applied most recently. Followers keep them too,
 * so a reader continues at a new leader from the same log index. Thread-safe.
 */
public final class MessageLog {
  private static final long MAX_BYTES = Math.max(4 << 20, Runtime.getRuntime().maxMemory() / 32);

  /** What an entry has beyond this size counts towards {@link #MAX_EXCESS_BYTES} instead. */
  private static final long MAX_ORDINARY_ENTRY_BYTES = 1 << 20;

  /** Holds three of the largest messages, so that one does not evict its unread predecessors. */
  private static final long MAX_EXCESS_BYTES =
      Math.max(3L * ChannelMessage.MAX_PAYLOAD_BYTES, MAX_BYTES);

  private static final long MAX_BATCH_BYTES = 256 << 10;
  private static final int ENTRY_OVERHEAD_BYTES = 128;

  private final LongSupplier clock;
  private final NavigableMap<Long, Entry> entriesByIndex = new TreeMap<>();

  /** By the id of their connection. Each runs once. */
  private final Map<Long, Runnable> waiters = new LinkedHashMap<>();

  private SlotOwnership appliedOwnership = SlotOwnership.createInitial(List.of());
  private long sizeBytes;
  private long excessBytes;
  private long appliedIndex = -1;

  // The messages after this index, and those applied after this time, are all known.
  private long startIndex;
  private long startNanos;

  /** For each slot, the highest epoch of the group's assignments up to {@link #startIndex}. */
  private SlotOwnership startOwnership = SlotOwnership.createInitial(List.of());

  private record Entry(
      List<ChannelMessage> messages,
      List<SlotAssignment> addedAssignments,
      long appliedNanos,
      long sizeBytes) {}

  /** The messages and the releases of slots up to {@code lastIndex}. */
  public record Messages(
      List<ChannelMessage> messages, List<MessageBatch.Handoff> handoffs, long lastIndex) {}

  /** {@code clock} returns monotonic nanoseconds. */
  public MessageLog(LongSupplier clock) {
    this.clock = clock;
  }

  /** Declares that the store has opened at {@code index}, perhaps from a snapshot. */
  public synchronized void startAt(long index, RowReader rows) {
    if (index != appliedIndex) {
      entriesByIndex.clear();
      sizeBytes = 0;
      excessBytes = 0;
      appliedIndex = index;
      startIndex = index;
      startNanos = clock.getAsLong();
      startOwnership = OwnershipRows.readOwnership(rows, List.of());
      appliedOwnership = startOwnership;
    }
  }

  /** Takes the next committed entries. */
  public synchronized void addEntries(List<LogEntry> entries) {
    boolean hasAdded = false;
    for (LogEntry entry : entries) {
      if (entry instanceof DataEntry data
          && (EntryPayload.hasMessages(data.payload())
              || EntryPayload.isGroupUpdate(data.payload()))) {
        addEntry(data);
        hasAdded = true;
      }
    }
    appliedIndex = entries.getLast().index().value();
    if (hasAdded) {
      wakeReaders();
    }
  }

  /** Makes the waiting readers ask again. */
  public synchronized void wakeReaders() {
    waiters.values().forEach(Runnable::run);
    waiters.clear();
  }

  /**
   * Returns an index before all messages that were applied in the last {@code ageNanos}, or {@link
   * MessageStart#UNKNOWN_INDEX} if some of them may be missing.
   */
  public synchronized long findIndexBefore(long ageNanos) {
    long cutoffNanos = clock.getAsLong() - ageNanos;
    for (var entry : entriesByIndex.reversed().entrySet()) {
      if (entry.getValue().appliedNanos - cutoffNanos < 0) {
        return entry.getKey();
      }
    }
    return startIndex == 0 || startNanos - cutoffNanos < 0
        ? startIndex
        : MessageStart.UNKNOWN_INDEX;
  }

  public synchronized long getAppliedIndex() {
    return appliedIndex;
  }

  /**
   * Returns the highest index at which the group is known to have the assignments of {@code
   * ownership}, which it has at {@code index}. A session's index omits the entries of the core.
   */
  public synchronized long extendIndex(long index, SlotOwnership ownership) {
    return ownership.assignments().equals(appliedOwnership.assignments())
        ? Math.max(index, appliedIndex)
        : index;
  }

  /** Returns where the group's claims begin. {@code committed} may be ahead of this log. */
  public synchronized MessageStart.Claims listClaims(
      SlotOwnership committed, List<SlotAssignment> servedRanges) {
    List<LoggedClaim> claims =
        createClaims(startOwnership.assignments(), MessageStart.UNKNOWN_INDEX);
    entriesByIndex.forEach((index, entry) -> {
      if (!entry.addedAssignments.isEmpty()) {
        claims.addAll(createClaims(entry.addedAssignments, index - 1));
      }
    });
    claims.addAll(createClaims(listAddedAssignments(appliedOwnership, committed), appliedIndex));
    for (SlotMove move : committed.moves()) {
      if (move.isImport()) {
        move.slots()
            .ranges()
            .forEach(slots -> claims.add(createClaim(slots, move.epoch(), appliedIndex)));
      }
    }
    return new MessageStart.Claims(createClaims(servedRanges, appliedIndex), claims);
  }

  private static List<LoggedClaim> createClaims(List<SlotAssignment> assignments, long index) {
    return assignments.stream()
        .map(each -> createClaim(each.slots(), each.epoch(), index))
        .collect(Collectors.toCollection(ArrayList::new));
  }

  private static LoggedClaim createClaim(SlotRange slots, SlotEpoch epoch, long index) {
    return new LoggedClaim(slots.first(), slots.last(), epoch.toLong(), index);
  }

  /**
   * Returns the next messages after {@code index} whose channels start with {@code prefix}, or null
   * if some may be missing.
   *
   * @param onMessage runs once further messages are known, possibly at once. It must not block.
   */
  public synchronized @Nullable Messages readMessages(
      long index, byte[] prefix, long connectionId, Runnable onMessage) {
    if (index < startIndex) {
      return null;
    }
    List<ChannelMessage> messages = new ArrayList<>();
    List<MessageBatch.Handoff> handoffs = new ArrayList<>();
    long batchBytes = 0;
    for (var entry : entriesByIndex.tailMap(index, false).entrySet()) {
      if (batchBytes >= MAX_BATCH_BYTES) {
        onMessage.run();
        return new Messages(messages, handoffs, entry.getKey() - 1);
      }
      batchBytes += entry.getValue().sizeBytes;
      addHandoffs(entry.getValue().addedAssignments, handoffs);
      for (ChannelMessage message : entry.getValue().messages) {
        int length = Math.min(prefix.length, message.channel().length);
        if (Arrays.equals(prefix, 0, prefix.length, message.channel(), 0, length)) {
          messages.add(message);
        }
      }
    }
    waiters.put(connectionId, onMessage);
    return new Messages(messages, handoffs, Math.max(index, appliedIndex));
  }

  public synchronized void removeReader(long connectionId) {
    waiters.remove(connectionId);
  }

  /** Returns the assignments that {@code entry} adds. */
  private List<SlotAssignment> takeAssignments(DataEntry entry) {
    byte[] row =
        EntryPayload.isGroupUpdate(entry.payload())
            ? EntryPayload.findValue(entry, OwnershipRows.CONTENT_KEY)
            : null;
    if (row == null) {
      return List.of();
    }
    SlotOwnership earlier = appliedOwnership;
    appliedOwnership = Decoder.decode(ByteBuffer.wrap(row), OwnershipRows::decodeOwnership);
    return listAddedAssignments(earlier, appliedOwnership);
  }

  /** Omits the rests of split ranges, which keep their epochs. */
  private static List<SlotAssignment> listAddedAssignments(
      SlotOwnership earlier, SlotOwnership later) {
    return later.assignments().stream()
        .filter(each -> {
          SlotAssignment old = earlier.findAssignment(each.slots().first());
          return old == null
              || old.slots().last() < each.slots().last()
              || !old.epoch().equals(each.epoch())
              || !Objects.equals(old.recipient(), each.recipient());
        })
        .toList();
  }

  private static void addHandoffs(
      List<SlotAssignment> assignments, List<MessageBatch.Handoff> handoffs) {
    for (SlotAssignment each : assignments) {
      if (each.recipient() != null) {
        handoffs.add(
            new MessageBatch.Handoff(
                each.slots().first(),
                each.slots().last(),
                each.recipient().value(),
                each.epoch().toLong()));
      }
    }
  }

  private void addEntry(DataEntry entry) {
    List<SlotAssignment> addedAssignments = takeAssignments(entry);
    List<ChannelMessage> messages =
        EntryPayload.readMessages(entry.payload()).stream()
            .map(PublishCommands::decodeMessage)
            .toList();
    long entryBytes =
        ENTRY_OVERHEAD_BYTES * (1L + addedAssignments.size())
            + messages.stream().mapToLong(ChannelMessage::getSizeBytes).sum();
    sizeBytes += entryBytes;
    excessBytes += computeExcessBytes(entryBytes);
    while ((sizeBytes - excessBytes > MAX_BYTES || excessBytes > MAX_EXCESS_BYTES)
        && !entriesByIndex.isEmpty()) {
      var evicted = requireNonNull(entriesByIndex.pollFirstEntry());
      sizeBytes -= evicted.getValue().sizeBytes;
      excessBytes -= computeExcessBytes(evicted.getValue().sizeBytes);
      startIndex = evicted.getKey();
      startNanos = evicted.getValue().appliedNanos;
      for (SlotAssignment each : evicted.getValue().addedAssignments) {
        startOwnership =
            startOwnership.assignSlots(
                new SlotSet(List.of(each.slots())), each.epoch(), each.recipient());
      }
    }
    entriesByIndex.put(
        entry.index().value(),
        new Entry(messages, addedAssignments, clock.getAsLong(), entryBytes));
  }

  private static long computeExcessBytes(long entryBytes) {
    return Math.max(0, entryBytes - MAX_ORDINARY_ENTRY_BYTES);
  }
}
