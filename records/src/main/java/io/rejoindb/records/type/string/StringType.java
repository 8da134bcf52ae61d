package io.rejoindb.records.type.string;

import io.rejoindb.records.handler.CommandHandlers;
import io.rejoindb.records.keyspace.KeyspaceReader;
import io.rejoindb.records.keyspace.KeyspaceWriter;
import io.rejoindb.records.row.Encoding;
import io.rejoindb.records.row.Layout;
import io.rejoindb.records.row.StoredRecord;
import io.rejoindb.records.type.ValueType;
import io.rejoindb.resp.Reply;
import io.rejoindb.resp.feed.Change;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A string, which is the body of its record, or in chunks if it is large. */
public final class StringType implements ValueType {
  public static final StringType INSTANCE = new StringType();

  static final byte INLINE_ENCODING = new Encoding(Encoding.STRING_TYPE_ID, Layout.BYTES).getCode();
  static final byte CHUNKED_ENCODING =
      new Encoding(Encoding.STRING_TYPE_ID, Layout.CHUNKS).getCode();

  private StringType() {}

  @Override
  public int getId() {
    return Encoding.STRING_TYPE_ID;
  }

  @Override
  public String getName() {
    return "string";
  }

  @Override
  public void addHandlers(CommandHandlers handlers) {
    StringCommands.addHandlers(handlers);
    StringAssignmentCommands.addHandlers(handlers);
    CounterCommands.addHandlers(handlers);
    LcsCommand.addHandlers(handlers);
  }

  @Override
  public Reply readValue(KeyspaceReader keyspace, StoredRecord record) {
    return StringReads.readReply(keyspace, record);
  }

  @Override
  public long measureReplyBytes(KeyspaceReader keyspace, StoredRecord record, long maxBytes) {
    return record.getLength();
  }

  @Override
  public long estimateValueBytes(KeyspaceReader keyspace, StoredRecord record) {
    return record.getLength();
  }

  @Override
  public void copyRecord(KeyspaceWriter keyspace, StoredRecord source, byte[] key) {
    byte[] value = source.isChunked() ? StringReads.readValue(keyspace, source) : source.copyBody();
    StringWrites.putString(keyspace, key, null, value, source.getExpiryTime());
  }

  @Override
  public Part readPart(
      KeyspaceReader keyspace, StoredRecord record, byte[] position, long maxBytes) {
    byte[] value = StringReads.readValue(keyspace, record);
    return new Part(
        Change.StringWrite.ofValue(
            record.getKey(), record.getVersion(), record.getExpiryTime(), value),
        null);
  }

  @Override
  public Change.Write decodeWrite(
      StoredRecord record, byte @Nullable [] baseKey, WrittenRows rows) {
    return new Change.StringWrite(
        record.getKey(),
        record.getVersion(),
        record.getExpiryTime(),
        baseKey,
        record.getLength(),
        record.isChunked()
            ? rows.takeSegments(record.getChunkedValue(), baseKey == null)
            : List.of(new Change.Segment(0, record.copyBody())));
  }
}
