package io.rejoindb.resp;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Incrementally decodes the types of {@link Reply} from RESP2 or RESP3. It keeps partial input
 * itself, so the caller needs no cumulation buffer. Not thread-safe.
 */
public final class ReplyDecoder {
  private static final int MAX_DEPTH = 32;
  private static final int MAX_LENGTH = 512 << 20;
  private static final int MAX_VALUE_BYTES = 8 << 20;
  private static final int INITIAL_ELEMENT_CAPACITY = 64;
  private static final int NO_LENGTH = -1;

  /** A reply needs no reservation up to this size, and takes its reservation in such steps. */
  private static final int RESERVATION_STEP_BYTES = 16 << 10;

  /** The elements of an aggregate are packed whenever their objects have this size. */
  private static final int MAX_UNPACKED_BYTES = 64 << 10;

  private static final class Aggregate {
    final char type;
    final List<Reply> unpackedElements;
    int remainingCount;
    long unpackedBytes;
    @Nullable PackedReplies packedElements;

    Aggregate(char type, int elementCount) {
      this.type = type;
      unpackedElements = new ArrayList<>(Math.min(elementCount, INITIAL_ELEMENT_CAPACITY));
      remainingCount = elementCount;
    }

    long getHeapBytes() {
      return unpackedBytes + (packedElements == null ? 0 : packedElements.getHeapBytes());
    }

    /** Returns the change of {@link #getHeapBytes}. */
    long packElements(RespVersion version) {
      long previousBytes = getHeapBytes();
      packedElements = packedElements == null ? new PackedReplies(version) : packedElements;
      packedElements.addElements(unpackedElements);
      unpackedElements.clear();
      unpackedBytes = 0;
      return getHeapBytes() - previousBytes;
    }

    Reply toReply() {
      List<Reply> elements = packedElements == null ? unpackedElements : packedElements;
      return switch (type) {
        case '%' -> Reply.map(elements);
        case '~' -> Reply.set(elements);
        default -> Reply.array(elements);
      };
    }
  }

  private final FrameReader reader = new FrameReader(MAX_VALUE_BYTES, bytes -> true);
  private final ArrayDeque<Aggregate> openAggregates = new ArrayDeque<>();
  private int payloadLength = NO_LENGTH;
  private boolean isPush;

  /** The heap of the partial reply, without a partial payload. */
  private long heapBytes;

  private long reservedBytes = RESERVATION_STEP_BYTES;

  /** The number of values until the end of a reply that is being skipped, or else 0. */
  private long skippedValueCount;

  private long skippedReplyBytes;

  /** Returns whether the latest value is a push message, which is decoded as an array. */
  public boolean isPush() {
    return isPush;
  }

  /**
   * Returns the next reply, or null after consuming all of {@code in} without completing one.
   *
   * @throws RespProtocolException if the input is malformed; decoding cannot continue
   */
  public @Nullable Reply decode(ByteBuf in) {
    return decode(in, null, bytes -> true);
  }

  /**
   * Like {@link #decode(ByteBuf)}, within a budget. Push messages are neither packed nor skipped.
   *
   * @param packingVersion the protocol of {@code in}, to keep the elements of large aggregates as
   *     {@link PackedReplies}; or null
   * @param memoryGate says whether the reply may grow to the given heap size. If not, the reply is
   *     skipped; see {@link #getSkippedReplyBytes}.
   */
  public @Nullable Reply decode(
      ByteBuf in, @Nullable RespVersion packingVersion, LongPredicate memoryGate) {
    skippedReplyBytes = skippedValueCount == 0 ? 0 : skippedReplyBytes;
    while (in.isReadable() && skippedValueCount == 0) {
      int contentBytes = Math.max(0, payloadLength);
      Reply value = payloadLength == NO_LENGTH ? readHeader(in) : readPayload(in);
      Reply reply = value == null ? null : addValue(value, contentBytes, packingVersion);
      if (reply != null) {
        heapBytes = 0;
        reservedBytes = RESERVATION_STEP_BYTES;
        return reply;
      }
      long requiredBytes = heapBytes + Math.max(0, payloadLength);
      if (requiredBytes > reservedBytes) {
        reservedBytes = requiredBytes + RESERVATION_STEP_BYTES;
        if (!isPush && !memoryGate.test(reservedBytes)) {
          skipPartialReply();
        }
      }
    }
    return skippedValueCount > 0 && skipValues(in, packingVersion != null) ? Reply.NULL : null;
  }

  /**
   * Returns 0 unless the last call of {@link #decode} has skipped input. Once it has returned a
   * placeholder for the skipped reply, this is an estimate of the heap that the reply needs.
   */
  public long getSkippedReplyBytes() {
    return skippedReplyBytes;
  }

  /** Frees a partial reply, if there is one. Decoding still ends at the end of that reply. */
  public void skipPartialReply() {
    if (isPush
        || skippedValueCount > 0
        || (openAggregates.isEmpty() && payloadLength == NO_LENGTH)) {
      return;
    }
    // The count of each aggregate includes the value that is being read.
    skippedValueCount = 1;
    openAggregates.forEach(open -> skippedValueCount += open.remainingCount - 1);
    skippedReplyBytes = heapBytes + Math.max(0, payloadLength) + RESERVATION_STEP_BYTES;
    skippedReplyBytes += openAggregates.isEmpty() ? 0 : MAX_UNPACKED_BYTES;
    openAggregates.clear();
    reader.releasePayload();
    heapBytes = 0;
    reservedBytes = RESERVATION_STEP_BYTES;
  }

  /** Returns whether the skipped reply has ended. */
  private boolean skipValues(ByteBuf in, boolean isPacking) {
    while (in.isReadable() && skippedValueCount > 0) {
      int startIndex = in.readerIndex();
      if (payloadLength != NO_LENGTH) {
        payloadLength = reader.skipPayload(in, payloadLength) ? NO_LENGTH : payloadLength;
        skippedValueCount -= payloadLength == NO_LENGTH ? 1 : 0;
      } else if (reader.readLine(in)) {
        skipHeader(reader.getLineType());
        int lineBytes = in.readerIndex() - startIndex;
        int payloadBytes = payloadLength == NO_LENGTH ? 0 : payloadLength + Short.BYTES;
        skippedReplyBytes +=
            isPacking
                ? (lineBytes + payloadBytes) * 9L / 8
                : PackedReplies.OVERHEAD_BYTES + lineBytes + payloadBytes;
      }
    }
    return skippedValueCount == 0;
  }

  private void skipHeader(char type) {
    switch (type) {
      case '$', '=' -> payloadLength = parseLength();
      case '*', '~' -> skippedValueCount += Math.max(0, parseLength());
      case '%' -> skippedValueCount += 2L * Math.max(0, parseLength());
      default -> {}
    }
    skippedValueCount -= payloadLength == NO_LENGTH ? 1 : 0;
  }

  /** Adds {@code value} to the open aggregates, and returns the reply if that completes it. */
  private @Nullable Reply addValue(
      Reply value, int contentBytes, @Nullable RespVersion packingVersion) {
    Reply completed = value;
    long completedBytes =
        PackedReplies.OVERHEAD_BYTES + (long) Math.max(contentBytes, reader.getLineLength());
    heapBytes += completedBytes;
    // A run must not copy a packed aggregate, so those around one are packed too.
    boolean isPacked = false;
    for (Aggregate parent; (parent = openAggregates.peek()) != null; openAggregates.pop()) {
      parent.unpackedElements.add(completed);
      parent.unpackedBytes += completedBytes;
      boolean isComplete = --parent.remainingCount == 0;
      if (packingVersion != null
          && !isPush
          && (isPacked
              || parent.unpackedBytes >= MAX_UNPACKED_BYTES
              || (isComplete && parent.packedElements != null))) {
        heapBytes += parent.packElements(packingVersion);
      }
      if (!isComplete) {
        return null;
      }
      completed = parent.toReply();
      isPacked = parent.packedElements != null;
      completedBytes = PackedReplies.OVERHEAD_BYTES + parent.getHeapBytes();
      heapBytes += PackedReplies.OVERHEAD_BYTES;
    }
    return completed;
  }

  private @Nullable Reply readHeader(ByteBuf in) {
    if (!reader.readLine(in)) {
      return null;
    }
    char type = reader.getLineType();
    isPush = openAggregates.isEmpty() ? type == '>' : isPush;
    return switch (type) {
      case '+' -> Reply.simpleString(reader.getLineText());
      case '-' -> Reply.error(reader.getLineText());
      case ':' -> Reply.integer(reader.parseLineNumber("integer"));
      case ',' -> Reply.float64(parseDouble());
      case '_' -> Reply.NULL;
      case '$', '=' -> {
        payloadLength = parseLength();
        yield payloadLength == NO_LENGTH ? Reply.NULL : null;
      }
      case '*', '~', '%', '>' -> openAggregate(type, parseLength());
      default -> throw new RespProtocolException("unknown reply type byte " + (int) type);
    };
  }

  private double parseDouble() {
    double value = Doubles.parseDouble(reader.getLineText());
    if (Double.isNaN(value)) {
      throw new RespProtocolException("invalid double '" + reader.getLineText() + "'");
    }
    return value;
  }

  private int parseLength() {
    long length = reader.parseLineNumber("length");
    if (length < NO_LENGTH || length > MAX_LENGTH) {
      throw new RespProtocolException("length " + length + " is not in -1.." + MAX_LENGTH);
    }
    return (int) length;
  }

  private @Nullable Reply openAggregate(char type, int length) {
    if (length == NO_LENGTH) {
      return Reply.NULL_ARRAY;
    }
    int elementCount = type == '%' ? 2 * length : length;
    Aggregate aggregate = new Aggregate(type, elementCount);
    if (elementCount == 0) {
      return aggregate.toReply();
    }
    if (openAggregates.size() == MAX_DEPTH) {
      throw new RespProtocolException("reply nesting exceeds depth " + MAX_DEPTH);
    }
    openAggregates.push(aggregate);
    return null;
  }

  private @Nullable Reply readPayload(ByteBuf in) {
    byte[] payload = reader.readPayload(in, payloadLength);
    if (payload == null) {
      return null;
    }
    payloadLength = NO_LENGTH;
    if (reader.getLineType() == '$') {
      return Reply.bulk(payload);
    }
    int prefixLength = Reply.Verbatim.FORMAT_PREFIX.length();
    if (payload.length < prefixLength) {
      throw new RespProtocolException("verbatim string has no format prefix");
    }
    return Reply.verbatim(new String(payload, prefixLength, payload.length - prefixLength, UTF_8));
  }
}
