package io.rejoindb.records.type.hash;

import io.rejoindb.records.handler.CommandHandlers;
import io.rejoindb.records.keyspace.KeyspaceReader;
import io.rejoindb.records.row.Encoding;
import io.rejoindb.records.row.Layout;
import io.rejoindb.records.row.StoredRecord;
import io.rejoindb.records.type.collection.CollectionReader;
import io.rejoindb.records.type.collection.CollectionReplies;
import io.rejoindb.records.type.collection.CollectionType;
import io.rejoindb.records.type.collection.PackedElements;
import io.rejoindb.resp.Reply;
import io.rejoindb.resp.feed.Change;
import io.rejoindb.resp.feed.HashField;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A hash, whose elements are its fields. */
public final class HashType extends CollectionType {
  public static final HashType INSTANCE = new HashType();

  private HashType() {
    super(Encoding.HASH_TYPE_ID, "hash", Layout.HASHED_ELEMENTS);
  }

  @Override
  public void addHandlers(CommandHandlers handlers) {
    HashCommands.addHandlers(handlers);
  }

  @Override
  public Reply readValue(KeyspaceReader keyspace, StoredRecord record) {
    if (record.isPacked()) {
      keyspace.countReadBytes(record.getLength() + record.getLength() / 4L);
      return PackedElements.convertToMap(record);
    }
    return readElements(createReader(keyspace, record));
  }

  @Override
  protected Reply readElements(CollectionReader hash) {
    return CollectionReplies.listElements(
        hash, CollectionReplies.Content.NAMES_AND_VALUES, Reply.AggregateKind.MAP);
  }

  @Override
  public HashField parseElement(HashField element) {
    return element;
  }

  @Override
  protected Change.Write createWrite(
      StoredRecord record,
      byte @Nullable [] baseKey,
      List<HashField> elements,
      List<byte[]> removedNames) {
    return new Change.HashWrite(
        record.getKey(),
        record.getVersion(),
        record.getExpiryTime(),
        baseKey,
        elements,
        removedNames);
  }
}
