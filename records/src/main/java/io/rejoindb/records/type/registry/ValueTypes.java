package io.rejoindb.records.type.registry;

import static io.rejoindb.consensus.model.Invariants.checkInvariant;
import static java.util.Objects.requireNonNull;

import io.rejoindb.records.row.Encoding;
import io.rejoindb.records.row.StoredRecord;
import io.rejoindb.records.type.ValueType;
import io.rejoindb.records.type.collection.CollectionType;
import io.rejoindb.records.type.hash.HashType;
import io.rejoindb.records.type.list.ListType;
import io.rejoindb.records.type.set.SetType;
import io.rejoindb.records.type.sortedset.SortedSetType;
import io.rejoindb.records.type.stream.StreamType;
import io.rejoindb.records.type.string.StringType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** All value types. */
public final class ValueTypes {
  private static final List<ValueType> TYPES =
      List.of(
          StringType.INSTANCE,
          HashType.INSTANCE,
          SetType.INSTANCE,
          SortedSetType.INSTANCE,
          ListType.INSTANCE,
          StreamType.INSTANCE);

  private static final @Nullable ValueType[] TYPES_BY_ID = new ValueType[Encoding.TYPE_ID_COUNT];

  static {
    for (ValueType type : TYPES) {
      checkInvariant(TYPES_BY_ID[type.getId()] == null, "a type id is unique", type.getName());
      TYPES_BY_ID[type.getId()] = type;
    }
  }

  private ValueTypes() {}

  public static List<ValueType> getAll() {
    return TYPES;
  }

  /** Returns the type that {@code TYPE} calls {@code name}, or null unless that is a collection. */
  public static @Nullable CollectionType findCollectionType(String name) {
    for (ValueType type : TYPES) {
      if (type instanceof CollectionType collectionType && type.getName().equals(name)) {
        return collectionType;
      }
    }
    return null;
  }

  public static ValueType getType(StoredRecord record) {
    return requireNonNull(TYPES_BY_ID[record.getTypeId()], "unknown type id");
  }
}
