package io.rejoindb.records;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.records.keyspace.KeyspaceReader;
import io.rejoindb.records.keyspace.ReadTime;
import io.rejoindb.records.row.ChunkedValue;
import io.rejoindb.records.row.StoredRecord;
import io.rejoindb.records.type.collection.CollectionType;
import io.rejoindb.records.type.registry.ValueTypes;
import io.rejoindb.records.type.string.StringReads;
import io.rejoindb.resp.feed.Change;
import io.rejoindb.resp.feed.CommittedTransaction;
import io.rejoindb.resp.feed.HashField;
import io.rejoindb.store.RowCursor;
import io.rejoindb.store.RowFamily;
import io.rejoindb.store.RowReader;
import io.rejoindb.store.ScanOrder;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The stored records by key, as read from rows or as replayed from logical changes. */
record LogicalState(Map<String, KeyState> keys) {
  /** A string has {@code text}, and a collection has {@code fields}, as in {@code RecordMirror}. */
  record KeyState(long version, long expiryTime, String text, Map<String, String> fields) {
    static final KeyState EMPTY = new KeyState(0, 0, "", Map.of());

    @Override
    public String toString() {
      return "version %d, expiry %d, %d bytes, %d fields, hash code %d"
          .formatted(version, expiryTime, text.length(), fields.size(), hashCode());
    }
  }

  LogicalState() {
    this(new TreeMap<>());
  }

  /** Includes the records that have expired but have not been deleted. */
  static LogicalState readFrom(RowReader rows) {
    LogicalState state = new LogicalState();
    KeyspaceReader keyspace = new KeyspaceReader(rows, new ReadTime(() -> null));
    try (RowCursor records = rows.openCursor(RowFamily.RECORD.getRange(), ScanOrder.ASCENDING)) {
      while (records.advance()) {
        StoredRecord record = new StoredRecord(records.getKey(), records.getValue());
        Map<String, String> fields = new HashMap<>();
        String text = "";
        if (ValueTypes.getType(record) instanceof CollectionType type) {
          text = describeType(type.getName());
          putFields(fields, type.createReader(keyspace, record).readAllElements());
        } else {
          text = toText(StringReads.readValue(keyspace, record));
        }
        state.keys.put(
            toText(record.getKey()),
            new KeyState(record.getVersion(), record.getExpiryTime(), text, fields));
      }
    }
    assertThat(keyspace.getKeyCount()).isEqualTo(state.keys.size());
    return state;
  }

  /** Returns the number of chunks that the values take. */
  int countChunks() {
    return keys.values().stream()
        .flatMap(key -> Stream.concat(Stream.of(key.text), key.fields.values().stream()))
        .filter(value -> ChunkedValue.isLarge(value.length()))
        .mapToInt(value -> Math.ceilDiv(value.length(), ChunkedValue.CHUNK_BYTES))
        .sum();
  }

  /** Applies {@code transaction}, and checks the version and the cause of each change. */
  void applyTransaction(CommittedTransaction transaction) {
    LogicalState before = new LogicalState(Map.copyOf(keys));
    for (Change change : transaction.changes()) {
      switch (change) {
        case Change.Release _, Change.Acquire _ -> throw new AssertionError(change);
        case Change.Flush _ -> keys.clear();
        case Change.Deletion deletion -> applyDeletion(deletion, transaction.timeMillis());
        case Change.StringWrite write -> {
          byte[] value =
              Arrays.copyOf(
                  before.getBase(write.baseKey()).text.getBytes(ISO_8859_1), write.length());
          write
              .segments()
              .forEach(segment -> ByteBuffer.wrap(value).put(segment.offset(), segment.content()));
          putKey(
              write.key(),
              new KeyState(write.version(), write.expiryTime(), toText(value), Map.of()));
        }
        case Change.ElementWrite write -> {
          Map<String, String> fields = new HashMap<>(before.getBase(write.baseKey()).fields);
          putFields(fields, write.elements());
          write.removedNames().forEach(name -> fields.remove(toText(name)));
          putKey(
              write.key(),
              new KeyState(
                  write.version(), write.expiryTime(), describeType(write.type()), fields));
        }
      }
    }
  }

  private static String describeType(String typeName) {
    return typeName.equals("hash") ? "" : typeName;
  }

  private void applyDeletion(Change.Deletion deletion, long timeMillis) {
    KeyState removed =
        Objects.requireNonNullElse(keys.remove(toText(deletion.key())), KeyState.EMPTY);
    assertThat(deletion.version()).isGreaterThanOrEqualTo(removed.version);
    assertThat(deletion.isExpiry())
        .isEqualTo(
            removed.expiryTime != StoredRecord.NO_EXPIRY && removed.expiryTime <= timeMillis);
  }

  private void putKey(byte[] key, KeyState state) {
    KeyState replaced = Objects.requireNonNullElse(keys.put(toText(key), state), KeyState.EMPTY);
    assertThat(state.version).isGreaterThan(replaced.version);
  }

  private KeyState getBase(byte @Nullable [] baseKey) {
    return baseKey == null ? KeyState.EMPTY : requireNonNull(keys.get(toText(baseKey)));
  }

  private static void putFields(Map<String, String> target, List<HashField> fields) {
    fields.forEach(field -> target.put(toText(field.name()), toText(field.value())));
  }

  static String toText(byte[] bytes) {
    return new String(bytes, ISO_8859_1);
  }
}
