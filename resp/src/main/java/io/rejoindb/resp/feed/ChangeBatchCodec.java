package io.rejoindb.resp.feed;

import io.rejoindb.resp.Reply;
import io.rejoindb.resp.RespProtocolException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;

/** Converts a {@link ChangeBatch} to a reply, which is the same in RESP2 and RESP3, and back. */
public final class ChangeBatchCodec {
  private static final Reply SET = Reply.bulk("set");
  private static final Reply PATCH = Reply.bulk("patch");
  private static final Reply HASH = Reply.bulk("hash");
  private static final Reply HASH_PATCH = Reply.bulk("hpatch");

  private static final Reply COLLECTION = Reply.bulk("collection");
  private static final Reply COLLECTION_PATCH = Reply.bulk("cpatch");

  private ChangeBatchCodec() {}

  public static Reply encodeBatch(ChangeBatch batch) {
    List<Reply> elements = new ArrayList<>();
    Collections.addAll(
        elements,
        Reply.bulk(batch.cursor()),
        Reply.integer(batch.group()),
        Reply.bulk(batch.stream()),
        Reply.bulk(batch.state().name().toLowerCase(Locale.ROOT)),
        encodeList(batch.transactions(), ChangeBatchCodec::encodeTransaction));
    ChangeBatch.Progress progress = batch.progress();
    if (progress != null) {
      elements.add(Reply.integer(progress.cursorIndex()));
      elements.add(Reply.integer(progress.commitIndex()));
    }
    return Reply.array(elements);
  }

  public static ChangeBatch decodeBatch(Reply reply) {
    Elements in = new Elements(reply);
    return new ChangeBatch(
        in.readText(),
        (int) in.readLong(),
        in.readText(),
        ChangeBatch.State.valueOf(in.readText().toUpperCase(Locale.ROOT)),
        in.readList(list -> decodeTransaction(list.readArray())),
        in.remaining.hasNext() ? new ChangeBatch.Progress(in.readLong(), in.readLong()) : null);
  }

  private static Reply encodeTransaction(CommittedTransaction transaction) {
    return Reply.array(
        Reply.integer(transaction.index()),
        Reply.integer(transaction.timeMillis()),
        Reply.integer(transaction.isCopy() ? 1 : 0),
        encodeList(transaction.changes(), ChangeBatchCodec::encodeChange));
  }

  private static CommittedTransaction decodeTransaction(Elements in) {
    return new CommittedTransaction(
        in.readLong(),
        in.readLong(),
        in.readLong() != 0,
        in.readList(list -> decodeChange(list.readArray())));
  }

  private static Reply encodeChange(Change change) {
    if (change instanceof Change.StringWrite write) {
      return encodeString(write);
    }
    if (change instanceof Change.HashWrite write) {
      return encodeHash(write);
    }
    if (change instanceof Change.CollectionWrite write) {
      return encodeCollection(write);
    }
    if (change instanceof Change.Deletion deletion) {
      return Reply.array(
          Reply.bulk(deletion.isExpiry() ? "expire" : "delete"),
          Reply.bulk(deletion.key()),
          Reply.integer(deletion.version()));
    }
    if (change instanceof Change.Release release) {
      return Reply.array(
          Reply.bulk("release"),
          encodeSlots(release.slots()),
          Reply.integer(release.epoch()),
          Reply.integer(release.isCopied() ? 1 : 0),
          Reply.integer(release.targetGroup()),
          Reply.bulk(release.targetCursor()));
    }
    if (change instanceof Change.Acquire acquire) {
      return Reply.array(
          Reply.bulk("acquire"), encodeSlots(acquire.slots()), Reply.integer(acquire.epoch()));
    }
    return Reply.array(Reply.bulk("flush"), encodeSlots(((Change.Flush) change).slots()));
  }

  private static Reply encodeString(Change.StringWrite write) {
    List<Change.Segment> segments = write.segments();
    if (write.baseKey() == null) {
      byte[] value =
          segments.size() == 1 ? segments.get(0).content() : write.computeValue(new byte[0]);
      return encodeWrite(SET, write, Reply.bulk(value));
    }
    List<Reply> parts = new ArrayList<>();
    for (Change.Segment segment : segments) {
      parts.add(Reply.integer(segment.offset()));
      parts.add(Reply.bulk(segment.content()));
    }
    return encodeWrite(
        PATCH,
        write,
        Reply.bulk(write.baseKey()),
        Reply.integer(write.length()),
        Reply.array(parts));
  }

  private static Reply encodeHash(Change.HashWrite write) {
    Reply fields = encodeFields(write.fields());
    return write.baseKey() == null
        ? encodeWrite(HASH, write, fields)
        : encodeWrite(
            HASH_PATCH,
            write,
            Reply.bulk(write.baseKey()),
            fields,
            encodeList(write.removedNames(), Reply::bulk));
  }

  private static Reply encodeCollection(Change.CollectionWrite write) {
    Reply type = Reply.bulk(write.type());
    Reply elements = encodeFields(write.elements());
    return write.baseKey() == null
        ? encodeWrite(COLLECTION, write, type, elements)
        : encodeWrite(
            COLLECTION_PATCH,
            write,
            Reply.bulk(write.baseKey()),
            type,
            elements,
            encodeList(write.removedNames(), Reply::bulk));
  }

  private static Reply encodeFields(List<HashField> fields) {
    if (fields instanceof PackedFields packed) {
      return packed.toReply();
    }
    List<Reply> elements = new ArrayList<>(2 * fields.size());
    for (HashField field : fields) {
      elements.add(Reply.bulk(field.name()));
      elements.add(Reply.bulk(field.value()));
    }
    return Reply.array(elements);
  }

  private static Reply encodeWrite(Reply kind, Change.Write write, Reply... content) {
    List<Reply> elements = new ArrayList<>();
    Collections.addAll(
        elements,
        kind,
        Reply.bulk(write.key()),
        Reply.integer(write.version()),
        Reply.integer(write.expiryTime()));
    Collections.addAll(elements, content);
    return Reply.array(elements);
  }

  private static Change decodeChange(Elements in) {
    String kind = in.readText();
    return switch (kind) {
      case "set" ->
          Change.StringWrite.ofValue(in.readBytes(), in.readLong(), in.readLong(), in.readBytes());
      case "patch" ->
          new Change.StringWrite(
              in.readBytes(),
              in.readLong(),
              in.readLong(),
              in.readBytes(),
              (int) in.readLong(),
              in.readList(list -> new Change.Segment((int) list.readLong(), list.readBytes())));
      case "hash", "hpatch" ->
          new Change.HashWrite(
              in.readBytes(),
              in.readLong(),
              in.readLong(),
              kind.equals("hash") ? null : in.readBytes(),
              in.readFields(),
              kind.equals("hash") ? List.of() : in.readList(Elements::readBytes));
      case "collection", "cpatch" ->
          new Change.CollectionWrite(
              in.readBytes(),
              in.readLong(),
              in.readLong(),
              kind.equals("cpatch") ? in.readBytes() : null,
              in.readText(),
              in.readFields(),
              kind.equals("cpatch") ? in.readList(Elements::readBytes) : List.of());
      case "delete", "expire" ->
          new Change.Deletion(in.readBytes(), in.readLong(), kind.equals("expire"));
      case "flush" -> new Change.Flush(in.readSlots());
      case "release" ->
          new Change.Release(
              in.readSlots(),
              in.readLong(),
              in.readLong() != 0,
              (int) in.readLong(),
              in.readText());
      case "acquire" -> new Change.Acquire(in.readSlots(), in.readLong());
      default -> throw new RespProtocolException("unknown kind of change: " + kind);
    };
  }

  private static Reply encodeSlots(BitSet slots) {
    return Reply.bulk(SlotRanges.formatSlots(slots));
  }

  private static <T> Reply encodeList(List<T> values, Function<T, Reply> encoder) {
    List<Reply> elements = new ArrayList<>(values.size());
    values.forEach(value -> elements.add(encoder.apply(value)));
    return Reply.array(elements);
  }

  /** The unread elements of an array. */
  private static final class Elements {
    private final Iterator<Reply> remaining;

    Elements(Reply array) {
      remaining = ((Reply.Array) array).elements().iterator();
    }

    Elements readArray() {
      return new Elements(remaining.next());
    }

    long readLong() {
      return ((Reply.Int) remaining.next()).value();
    }

    byte[] readBytes() {
      return ((Reply.Bulk) remaining.next()).toBytes();
    }

    String readText() {
      return ((Reply.Bulk) remaining.next()).toText();
    }

    List<HashField> readFields() {
      return readList(list -> new HashField(list.readBytes(), list.readBytes()));
    }

    BitSet readSlots() {
      return SlotRanges.parseSlots(readText());
    }

    <T> List<T> readList(Function<Elements, T> reader) {
      List<T> values = new ArrayList<>();
      for (Elements list = readArray(); list.remaining.hasNext(); ) {
        values.add(reader.apply(list));
      }
      return values;
    }
  }
}
