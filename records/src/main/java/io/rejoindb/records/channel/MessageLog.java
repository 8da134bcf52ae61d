package io.rejoindb.records.channel;

import static java.util.Objects.requireNonNull;

import io.rejoindb.commands.channel.ChannelMessage;
import io.rejoindb.commands.channel.MessageStart;
import io.rejoindb.consensus.model.DataEntry;
import io.rejoindb.consensus.model.LogEntry;
import io.rejoindb.store.entry.EntryAnnotation;
import io.rejoindb.store.entry.EntryPayload;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The messages of the entries that this replica has applied most recently. Followers keep them too,
 * so a reader continues at a new leader from the same log index. Thread-safe.
 */
public final class MessageLog {
  private static final long MAX_BYTES = Math.max(4 << 20, Runtime.getRuntime().maxMemory() / 32);
  private static final long MAX_BATCH_BYTES = 256 << 10;
  private static final int ENTRY_OVERHEAD_BYTES = 128;

  private final LongSupplier clock;
  private final NavigableMap<Long, Entry> entriesByIndex = new TreeMap<>();

  /** By the id of their connection. Each runs once. */
  private final Map<Long, Runnable> waiters = new LinkedHashMap<>();

  private long sizeBytes;
  private long appliedIndex = -1;

  // The messages after this index, and those applied after this time, are all known.
  private long startIndex;
  private long startNanos;

  private record Entry(List<ChannelMessage> messages, long appliedNanos, long sizeBytes) {}

  /** The messages up to {@code lastIndex}. */
  public record Messages(List<ChannelMessage> messages, long lastIndex) {}

  /** {@code clock} returns monotonic nanoseconds. */
  public MessageLog(LongSupplier clock) {
    this.clock = clock;
  }

  /** Declares that the store has opened at {@code index}, perhaps from a snapshot. */
  public synchronized void startAt(long index) {
    if (index != appliedIndex) {
      entriesByIndex.clear();
      sizeBytes = 0;
      appliedIndex = index;
      startIndex = index;
      startNanos = clock.getAsLong();
    }
  }

  /** Takes the next committed entries. */
  public synchronized void addEntries(List<LogEntry> entries) {
    boolean wakesReaders = false;
    for (LogEntry entry : entries) {
      if (entry instanceof DataEntry data && EntryPayload.hasMessages(data.payload())) {
        addMessages(entry.index().value(), EntryPayload.readMessages(data.payload()));
        wakesReaders = true;
      }
      // The group may have lost a slot.
      wakesReaders |= entry instanceof DataEntry data && EntryPayload.isGroupUpdate(data.payload());
    }
    appliedIndex = entries.getLast().index().value();
    if (wakesReaders) {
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
    long batchBytes = 0;
    for (var entry : entriesByIndex.tailMap(index, false).entrySet()) {
      if (batchBytes >= MAX_BATCH_BYTES) {
        onMessage.run();
        return new Messages(messages, entry.getKey() - 1);
      }
      batchBytes += entry.getValue().sizeBytes;
      for (ChannelMessage message : entry.getValue().messages) {
        int length = Math.min(prefix.length, message.channel().length);
        if (Arrays.equals(prefix, 0, prefix.length, message.channel(), 0, length)) {
          messages.add(message);
        }
      }
    }
    waiters.put(connectionId, onMessage);
    return new Messages(messages, Math.max(index, appliedIndex));
  }

  public synchronized void removeReader(long connectionId) {
    waiters.remove(connectionId);
  }

  private void addMessages(long index, List<EntryAnnotation> annotations) {
    List<ChannelMessage> messages =
        annotations.stream().map(PublishCommands::decodeMessage).toList();
    long entryBytes =
        ENTRY_OVERHEAD_BYTES + messages.stream().mapToLong(ChannelMessage::getSizeBytes).sum();
    sizeBytes += entryBytes;
    while (sizeBytes > MAX_BYTES && !entriesByIndex.isEmpty()) {
      var evicted = requireNonNull(entriesByIndex.pollFirstEntry());
      sizeBytes -= evicted.getValue().sizeBytes;
      startIndex = evicted.getKey();
      startNanos = evicted.getValue().appliedNanos;
    }
    entriesByIndex.put(index, new Entry(messages, clock.getAsLong(), entryBytes));
  }
}
