package io.rejoindb.records.keyspace;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.rejoindb.commands.reply.ReplyEncoder;
import io.rejoindb.commands.reply.ReplySizes;
import io.rejoindb.commands.syntax.CommandException;
import io.rejoindb.records.row.RecordLimits;
import io.rejoindb.records.row.SlotTag;
import io.rejoindb.resp.Reply;
import io.rejoindb.resp.ReplyDecoder;
import io.rejoindb.resp.RespVersion;
import io.rejoindb.store.Varints;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongConsumer;
import java.util.stream.Stream;

/**
 * What a token was used for.
 *
 * <pre>
 * fingerprint(8) slotTag(2) length(varint) encodedReply
 * fingerprint(8) length(4) encodedReply                  before format 4
 * </pre>
 *
 * @param slot the slot of the request, or {@link SlotTag#ABSENT} in a result from before format 4
 * @param fingerprint a checksum of the request's arguments
 * @param encodedReply the reply in RESP3; empty for {@code OK}, the most common one. RESP3 does not
 *     mark the null arrays of RESP2, nor its other forms of pairs and maps, so the path of each
 *     follows: a depth (1 byte) and as many array indexes (4 bytes each).
 */
public record TokenResult(int slot, long fingerprint, byte[] encodedReply) {
  private static final byte[] ENCODED_OK = {};

  /** Decoding makes objects of all elements, for which a retry must be able to get the memory. */
  private static final long MAX_ELEMENT_COUNT =
      Math.min(1_000_000, RecordLimits.MAX_HELD_BYTES / ReplySizes.ELEMENT_OVERHEAD_BYTES);

  /** A retry that lacks memory starts over, so its reservation grows in large steps. */
  private static final long RESERVATION_STEP_BYTES = 4 << 20;

  /** Encodes {@code reply}, and throws a {@link CommandException} if it is too large to store. */
  public static TokenResult of(int slot, long fingerprint, Reply reply) {
    if (reply.equals(Reply.OK)) {
      return new TokenResult(slot, fingerprint, ENCODED_OK);
    }
    if (countElements(reply) > MAX_ELEMENT_COUNT) {
      throw CommandException.ofRequestLimit(
          "ERR the reply has more than " + MAX_ELEMENT_COUNT + " elements, the limit of RJ.ONCE");
    }
    ByteBuf encoded = Unpooled.buffer(2 * ReplyEncoder.MIN_SLICE_BYTES);
    ReplyEncoder encoder = new ReplyEncoder();
    encoder.startReply(reply, RespVersion.RESP3);
    encoder.encodeSlice(encoded, RecordLimits.MAX_WRITTEN_BYTES);
    if (!encoder.isFinished()) {
      throw RecordLimits.createWriteLimitError();
    }
    writePairPaths(reply, new ArrayList<>(), encoded);
    return new TokenResult(slot, fingerprint, ByteBufUtil.getBytes(encoded));
  }

  public Reply decodeReply() {
    return decodeReply(_ -> {});
  }

  /** Tells {@code memoryReserver} the heap of a large reply before it is allocated. */
  Reply decodeReply(LongConsumer memoryReserver) {
    if (encodedReply.length == 0) {
      return Reply.OK;
    }
    ByteBuf encoded = Unpooled.wrappedBuffer(encodedReply);
    Reply reply =
        requireNonNull(
            new ReplyDecoder()
                .decode(
                    encoded,
                    null,
                    heapBytes -> {
                      if (heapBytes > Math.max(encodedReply.length, RESERVATION_STEP_BYTES)) {
                        memoryReserver.accept(
                            Math.ceilDiv(heapBytes, RESERVATION_STEP_BYTES)
                                * RESERVATION_STEP_BYTES);
                      }
                      return true;
                    }));
    if (slot == SlotTag.ABSENT) {
      return LegacyFormat.inferPairs(reply);
    }
    Set<List<Integer>> pairPaths = new HashSet<>();
    while (encoded.isReadable()) {
      pairPaths.add(Stream.generate(encoded::readInt).limit(encoded.readByte()).toList());
    }
    return pairPaths.isEmpty() ? reply : restorePairs(reply, new ArrayList<>(), pairPaths);
  }

  public int getEncodedSize() {
    int lengthSize = slot == SlotTag.ABSENT ? Integer.BYTES : Varints.getSize(encodedReply.length);
    return Long.BYTES + SlotTag.getSize(slot) + lengthSize + encodedReply.length;
  }

  ByteBuffer encode(ByteBuffer target) {
    SlotTag.writeSlot(target.putLong(fingerprint), slot);
    int length = encodedReply.length;
    return (slot == SlotTag.ABSENT ? target.putInt(length) : Varints.writeLong(target, length))
        .put(encodedReply);
  }

  static TokenResult decode(ByteBuffer source) {
    long fingerprint = source.getLong();
    int slot = SlotTag.readSlot(source);
    byte[] encodedReply =
        new byte[slot == SlotTag.ABSENT ? source.getInt() : Varints.readInt(source)];
    source.get(encodedReply);
    return new TokenResult(slot, fingerprint, encodedReply);
  }

  /** Converts {@code arrays}, which have two elements each. */
  static Reply createPairs(List<Reply> arrays) {
    return new Reply.Pairs(
        arrays.stream().flatMap(pair -> ((Reply.Array) pair).elements().stream()).toList());
  }

  private static long countElements(Reply reply) {
    return switch (reply) {
      case Reply.Array(List<Reply> elements) -> countElements(elements);
      case Reply.Map(List<Reply> elements) -> countElements(elements);
      case Reply.Pairs(List<Reply> elements) -> countElements(elements);
      case Reply.PairMap(List<Reply> elements) -> countElements(elements);
      case Reply.Set(List<Reply> elements) -> countElements(elements);
      case Reply.EncodedMap map -> 2L * map.pairCount();
      default -> 0;
    };
  }

  private static long countElements(List<Reply> elements) {
    long elementCount = elements.size();
    for (Reply element : elements) {
      elementCount += countElements(element);
    }
    return elementCount;
  }

  private static void writePairPaths(Reply reply, List<Integer> path, ByteBuf out) {
    if (reply instanceof Reply.Pairs
        || reply instanceof Reply.PairMap
        || reply.equals(Reply.NULL_ARRAY)) {
      out.writeByte(path.size());
      path.forEach(out::writeInt);
    }
    List<Reply> elements =
        switch (reply) {
          case Reply.Array array -> array.elements();
          case Reply.PairMap map -> map.keysAndValues();
          default -> List.of();
        };
    for (int index = 0; index < elements.size(); index++) {
      path.add(index);
      writePairPaths(elements.get(index), path, out);
      path.removeLast();
    }
  }

  private static Reply restorePairs(Reply reply, List<Integer> path, Set<List<Integer>> pairPaths) {
    return switch (reply) {
      case Reply.Null _ when pairPaths.contains(path) -> Reply.NULL_ARRAY;
      case Reply.Map(List<Reply> elements) when pairPaths.contains(path) ->
          new Reply.PairMap(restoreElements(elements, path, pairPaths));
      case Reply.Array(List<Reply> elements) ->
          pairPaths.contains(path)
              ? createPairs(elements)
              : Reply.array(restoreElements(elements, path, pairPaths));
      default -> reply;
    };
  }

  private static List<Reply> restoreElements(
      List<Reply> elements, List<Integer> path, Set<List<Integer>> pairPaths) {
    List<Reply> restored = new ArrayList<>();
    for (Reply element : elements) {
      path.add(restored.size());
      restored.add(restorePairs(element, path, pairPaths));
      path.removeLast();
    }
    return restored;
  }
}
