package io.rejoindb.records.type.registry;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.rejoindb.commands.syntax.CommandException;
import io.rejoindb.records.keyspace.KeyspaceReader;
import io.rejoindb.records.rdb.RdbOutput;
import io.rejoindb.records.row.StoredRecord;
import io.rejoindb.records.type.collection.CollectionReader;
import io.rejoindb.records.type.collection.CollectionType;
import io.rejoindb.records.type.hash.HashType;
import io.rejoindb.records.type.list.ListType;
import io.rejoindb.records.type.set.SetType;
import io.rejoindb.records.type.sortedset.SortedSetType;
import io.rejoindb.records.type.stream.StreamRdb;
import io.rejoindb.records.type.stream.StreamType;
import io.rejoindb.records.type.string.StringReads;
import io.rejoindb.resp.Doubles;
import io.rejoindb.resp.feed.HashField;
import java.util.List;
import java.util.function.Consumer;

/**
 * Writes a value in the plain encodings of RDB version {@value #VERSION}, which Redis 7.2 and
 * Valkey read.
 */
public final class RdbValueWriter {
  public static final int VERSION = 11;

  private RdbValueWriter() {}

  /** Writes the type and the value of {@code record}. */
  public static void writeValue(KeyspaceReader keyspace, StoredRecord record, RdbOutput output) {
    if (!(ValueTypes.getType(record) instanceof CollectionType type)) {
      output
          .writeInteger(RdbValueReader.STRING, 1)
          .writeString(StringReads.readValue(keyspace, record));
      return;
    }
    CollectionReader collection = type.createReader(keyspace, record);
    switch (type) {
      case StreamType _ ->
          StreamRdb.writeStream(collection, output.writeInteger(RdbValueReader.STREAM, 1));
      case ListType _ ->
          writeElements(
              RdbValueReader.LIST,
              collection.readRanks(0, collection.getElementCount()),
              output,
              element -> output.writeString(element.value()));
      case SetType _ ->
          writeElements(
              RdbValueReader.SET,
              collection.readAllElements(),
              output,
              element -> output.writeString(element.name()));
      case HashType _ ->
          writeElements(
              RdbValueReader.HASH,
              collection.readAllElements(),
              output,
              element -> output.writeString(element.name()).writeString(element.value()));
      case SortedSetType _ ->
          writeElements(
              RdbValueReader.SORTED_SET,
              collection.readAllElements(),
              output,
              element ->
                  output
                      .writeString(element.name())
                      .writeInteger(encodeScore(element), Long.BYTES));
      default ->
          throw new CommandException(
              "ERR the type '" + type.getName() + "' has no serialized form");
    }
  }

  private static void writeElements(
      int rdbType, List<HashField> elements, RdbOutput output, Consumer<HashField> writer) {
    output.writeInteger(rdbType, 1).writeLength(elements.size());
    elements.forEach(writer);
  }

  private static long encodeScore(HashField element) {
    return Double.doubleToLongBits(Doubles.parseDouble(new String(element.value(), US_ASCII)));
  }
}
