package io.rejoindb.records.type.stream;

import static java.util.Objects.requireNonNull;

import io.rejoindb.commands.syntax.Arguments;
import io.rejoindb.commands.syntax.CommandException;
import io.rejoindb.records.type.collection.RankRange;
import io.rejoindb.records.type.stream.StreamSchema.Activity;
import io.rejoindb.records.type.stream.StreamSchema.Cursor;
import io.rejoindb.records.type.stream.StreamSchema.Delivery;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A consumer group, which may be missing: its cursor, its consumers and its pending entries. */
final class ConsumerGroup {
  private static final int MAX_NAME_BYTES = 4 << 10;

  final StoredStream stream;
  final String name;
  final Section consumers;

  /** The entries that were delivered and are not acknowledged. */
  final Section pending;

  private final Section owned;
  private @Nullable Cursor cursor;

  ConsumerGroup(StoredStream stream, String name) {
    this.stream = stream;
    this.name = name;
    String prefix = StreamSchema.delimitName(name);
    consumers = new Section(stream.elements, StreamSchema.CONSUMER_PREFIX + prefix);
    pending = new Section(stream.elements, StreamSchema.PENDING_PREFIX + prefix);
    owned = new Section(stream.elements, StreamSchema.OWNED_PREFIX + prefix);
    byte[] value = stream.findValue(StreamSchema.GROUP_PREFIX + name);
    cursor = value == null ? null : Cursor.decode(value);
  }

  /**
   * Returns the group that the arguments name, or throws an error that ends in {@code errorSuffix}.
   */
  static ConsumerGroup open(
      StoredStream stream, Arguments arguments, int keyIndex, int nameIndex, String errorSuffix) {
    ConsumerGroup group = new ConsumerGroup(stream, parseName(arguments, nameIndex));
    if (!group.exists()) {
      throw new CommandException(
          "NOGROUP No such key '%s' or consumer group '%s'%s"
              .formatted(arguments.getText(keyIndex), arguments.getText(nameIndex), errorSuffix));
    }
    return group;
  }

  /** Like {@link #open}, for the subcommands of {@code XGROUP} and {@code XINFO}. */
  static ConsumerGroup openForSubcommand(StoredStream stream, Arguments arguments) {
    ConsumerGroup group = new ConsumerGroup(stream, parseName(arguments, 3));
    if (!group.exists()) {
      throw new CommandException(
          "NOGROUP No such consumer group '%s' for key name '%s'"
              .formatted(arguments.getText(3), arguments.getText(2)));
    }
    return group;
  }

  /** Parses the name of a group or consumer. */
  static String parseName(Arguments arguments, int index) {
    byte[] word = arguments.getBytes(index);
    if (word.length > MAX_NAME_BYTES) {
      throw CommandException.ofRequestLimit(
          "ERR group or consumer name of %d bytes exceeds the limit of %d bytes"
              .formatted(word.length, MAX_NAME_BYTES));
    }
    return StreamSchema.toText(word);
  }

  boolean exists() {
    return cursor != null;
  }

  Cursor getCursor() {
    return requireNonNull(cursor);
  }

  /** Also creates the group. */
  void setCursor(Cursor updated) {
    cursor = updated;
    stream.putValue(StreamSchema.GROUP_PREFIX + name, updated.encode());
  }

  /** Returns the ranks of the entries that the group has not delivered yet. */
  RankRange findUndeliveredRanks() {
    return stream.entries.findRanks(IdRange.after(getCursor().lastId()));
  }

  void destroy() {
    for (Section section : List.of(owned, pending, consumers)) {
      stream.removeRanks(section.findRanks());
    }
    stream.removeValue(StreamSchema.GROUP_PREFIX + name);
  }

  /** Returns the pending entries of {@code consumer}. */
  Section getPendingOf(String consumer) {
    return new Section(stream.elements, owned.prefix() + StreamSchema.delimitName(consumer));
  }

  @Nullable Activity findActivity(String consumer) {
    byte[] value = stream.findValue(consumers.prefix() + consumer);
    return value == null ? null : Activity.decode(value);
  }

  /** Records that {@code consumer}, which may be new, has asked for entries. */
  void recordActivity(String consumer, long nowMillis, boolean hasReceivedEntries) {
    Activity previous = findActivity(consumer);
    long previousMillis = previous == null ? StreamSchema.UNKNOWN : previous.activeMillis();
    Activity activity = new Activity(nowMillis, hasReceivedEntries ? nowMillis : previousMillis);
    stream.putValue(consumers.prefix() + consumer, activity.encode());
  }

  /** Removes {@code consumer} with its pending entries, and returns their number. */
  long removeConsumer(String consumer) {
    Section section = getPendingOf(consumer);
    List<StreamId> ids = section.listIds(section.findRanks());
    ids.forEach(this::removeDelivery);
    stream.removeValue(consumers.prefix() + consumer);
    return ids.size();
  }

  /** Returns null unless the entry {@code id} is pending. */
  @Nullable Delivery findDelivery(StreamId id) {
    String pendingName = pending.prefix() + id.formatSortable();
    // The rank tree is usually cached, whereas the lookup of a missing row goes to the disk.
    return stream.elements.getRanks().containsKey(StreamSchema.toBytes(pendingName))
        ? Delivery.decode(requireNonNull(stream.findValue(pendingName)))
        : null;
  }

  void putDelivery(StreamId id, Delivery delivery) {
    Delivery previous = findDelivery(id);
    stream.putValue(pending.prefix() + id.formatSortable(), delivery.encode());
    if (previous == null || !previous.consumer().equals(delivery.consumer())) {
      if (previous != null) {
        stream.removeValue(createOwnedName(id, previous));
      }
      stream.putValue(createOwnedName(id, delivery), new byte[0]);
    }
  }

  /** Returns whether the entry {@code id} was pending. */
  boolean removeDelivery(StreamId id) {
    Delivery delivery = findDelivery(id);
    if (delivery != null) {
      stream.removeValue(pending.prefix() + id.formatSortable());
      stream.removeValue(createOwnedName(id, delivery));
    }
    return delivery != null;
  }

  private String createOwnedName(StreamId id, Delivery delivery) {
    return getPendingOf(delivery.consumer()).prefix() + id.formatSortable();
  }
}
