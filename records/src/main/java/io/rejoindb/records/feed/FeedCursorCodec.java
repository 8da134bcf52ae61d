package io.rejoindb.records.feed;

import io.rejoindb.commands.syntax.CommandException;
import io.rejoindb.config.SlotSet;
import io.rejoindb.consensus.codec.Decoder;
import io.rejoindb.consensus.codec.Encoder;
import io.rejoindb.consensus.codec.MalformedDataException;
import io.rejoindb.consensus.codec.ValueCodec;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.platform.disk.Checksums;
import io.rejoindb.records.keyspace.EntryMark;
import io.rejoindb.store.RowKey;
import io.rejoindb.store.state.OwnershipRows;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.Base64;
import org.jspecify.annotations.Nullable;

/** The text of a cursor: URL-safe Base64 of a checksum, a format version and the fields. */
public final class FeedCursorCodec {
  private static final int FORMAT_VERSION = 2;

  /** That of a cursor without a mark, such as one from before group format 5. */
  private static final int UNMARKED_VERSION = 1;

  /** Suffices for a group that owns every other slot. */
  private static final int MAX_TEXT_LENGTH = 128 << 10;

  private static final long NAME_FOLLOWS = -1;

  private FeedCursorCodec() {}

  public static String formatCursor(FeedCursor cursor) {
    byte[] body = Encoder.encode(cursor, FeedCursorCodec::writeCursor);
    ByteBuffer bytes = ByteBuffer.allocate(Integer.BYTES + body.length);
    bytes.putInt(Checksums.compute(ByteBuffer.wrap(body))).put(body);
    return Base64.getUrlEncoder().withoutPadding().encodeToString(bytes.array());
  }

  /** Returns null if {@code text} is no cursor. */
  public static @Nullable FeedCursor parseCursor(byte[] text) {
    if (text.length > MAX_TEXT_LENGTH) {
      return null;
    }
    try {
      ByteBuffer bytes = ByteBuffer.wrap(Base64.getUrlDecoder().decode(text));
      return bytes.remaining() > Integer.BYTES && bytes.getInt() == Checksums.compute(bytes.slice())
          ? Decoder.decode(bytes, FeedCursorCodec::readCursor)
          : null;
    } catch (IllegalArgumentException | MalformedDataException _) {
      return null;
    }
  }

  private static void writeCursor(Encoder out, FeedCursor cursor) {
    EntryMark mark = cursor instanceof FeedCursor.Stream stream ? stream.mark() : EntryMark.NONE;
    out.writeByte(mark.isPresent() ? FORMAT_VERSION : UNMARKED_VERSION);
    ValueCodec.writeGroupId(out, cursor.group());
    out.writeBoolean(cursor instanceof FeedCursor.Handoff);
    switch (cursor) {
      case FeedCursor.Handoff handoff -> {
        out.writeInt(handoff.slot());
        out.writeLong(handoff.epoch());
      }
      case FeedCursor.Stream stream -> {
        out.writeLong(stream.streamRevision());
        ValueCodec.writeHistoryId(out, stream.historyId());
        ValueCodec.writePosition(out, stream.position());
        if (mark.isPresent()) {
          out.writeLong(mark.writerId());
          out.writeLong(mark.number());
        }
        ValueCodec.writePosition(out, stream.stagingStart());
        out.writeList(stream.slots().ranges(), OwnershipRows::encodeRange);
        out.writeNullable(
            stream.copy(),
            (_, copy) -> {
              out.writeBytes(copy.recordKey().bytes());
              writeElementPosition(out, copy.elementPosition());
            });
      }
    }
  }

  /** A checksum, or its absence, keeps the encoding that builds without ordered elements read. */
  private static void writeElementPosition(Encoder out, byte[] position) {
    if (position.length == 0 || position.length == Integer.BYTES) {
      out.writeLong(new BigInteger(1, position).longValue());
    } else {
      out.writeLong(NAME_FOLLOWS);
      out.writeBytes(position);
    }
  }

  private static byte[] readElementPosition(Decoder in) {
    long checksum = in.readLong();
    if (checksum == NAME_FOLLOWS) {
      return in.readBytes();
    }
    return checksum == 0
        ? new byte[0]
        : ByteBuffer.allocate(Integer.BYTES).putInt((int) checksum).array();
  }

  private static FeedCursor readCursor(Decoder in) {
    int version = in.readByte();
    if (version < UNMARKED_VERSION || version > FORMAT_VERSION) {
      throw new CommandException(
          "CURSORINVALID the cursor has format version %d, expected up to %d"
              .formatted(version, FORMAT_VERSION));
    }
    GroupId group = ValueCodec.readGroupId(in);
    return in.readBoolean()
        ? new FeedCursor.Handoff(group, in.readInt(), in.readLong())
        : new FeedCursor.Stream(
            group,
            in.readLong(),
            ValueCodec.readHistoryId(in),
            ValueCodec.readPosition(in),
            version == UNMARKED_VERSION
                ? EntryMark.NONE
                : new EntryMark(in.readLong(), in.readLong()),
            ValueCodec.readPosition(in),
            new SlotSet(in.readList(OwnershipRows::decodeRange)),
            in.readNullable(
                _ -> new CopyPosition(new RowKey(in.readBytes()), readElementPosition(in))));
  }
}
