package io.rejoindb.resp;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.BiFunction;

/**
 * The elements of a large aggregate, which take about as much heap as their encoding. Each run of
 * small elements stays encoded, and is decoded when it is read. Not thread-safe.
 */
public final class PackedReplies extends AbstractList<Reply> {
  /** Roughly the heap of one element or run, without its content. */
  static final int OVERHEAD_BYTES = 48;

  /** A shorter bulk string is copied into a run. */
  private static final int MIN_SEPARATE_BULK_BYTES = 512;

  private final RespVersion version;

  /** Each is a {@link Reply.PreEncoded} run, or one large element. */
  private final List<Reply> parts = new ArrayList<>();

  /** For each part, the index after its last element. */
  private int[] endIndexes = new int[4];

  private long heapBytes;
  private int decodedPartIndex = -1;
  private List<Reply> decodedPart = List.of();

  /** The elements must be those that a {@link ReplyDecoder} makes of {@code version}. */
  PackedReplies(RespVersion version) {
    this.version = version;
  }

  /** Returns the results of {@code mapper} for each index and element, packed if those are. */
  public static List<Reply> mapElements(
      List<Reply> elements, BiFunction<Integer, Reply, Reply> mapper) {
    if (!(elements instanceof PackedReplies packed)) {
      return mapRange(elements, 0, mapper);
    }
    PackedReplies mapped = new PackedReplies(packed.version);
    for (int partIndex = 0; partIndex < packed.parts.size(); partIndex++) {
      List<Reply> source = packed.decodePart(partIndex);
      List<Reply> results = mapRange(source, mapped.size(), mapper);
      if (haveSameElements(source, results)) {
        mapped.addPart(packed.parts.get(partIndex), source.size());
      } else {
        mapped.addElements(results);
      }
    }
    return mapped;
  }

  /** Returns the elements of all {@code lists}, which share their runs with the result. */
  public static List<Reply> concatenate(List<List<Reply>> lists) {
    for (List<Reply> list : lists) {
      if (list instanceof PackedReplies packed) {
        PackedReplies result = new PackedReplies(packed.version);
        lists.forEach(result::addElements);
        return result;
      }
    }
    return lists.stream().flatMap(List::stream).toList();
  }

  /** Returns replies whose encodings in {@code targetVersion} are together that of the elements. */
  public List<Reply> listParts(RespVersion targetVersion) {
    return targetVersion == version ? parts : this;
  }

  public long getHeapBytes() {
    return heapBytes;
  }

  @Override
  public int size() {
    return getStartIndex(parts.size());
  }

  /** Keeps the last decoded run, so reading in order decodes each once. */
  @Override
  public Reply get(int index) {
    int position =
        Arrays.binarySearch(endIndexes, 0, parts.size(), Objects.checkIndex(index, size()));
    int partIndex = Math.abs(position + 1);
    if (partIndex != decodedPartIndex) {
      decodedPart = decodePart(partIndex);
      decodedPartIndex = partIndex;
    }
    return decodedPart.get(index - getStartIndex(partIndex));
  }

  void addElements(List<Reply> elements) {
    if (elements instanceof PackedReplies packed) {
      for (int index = 0; index < packed.parts.size(); index++) {
        addPart(packed.parts.get(index), packed.endIndexes[index] - packed.getStartIndex(index));
      }
      return;
    }
    int runStartIndex = 0;
    for (int index = 0; index < elements.size(); index++) {
      if (countContentBytes(elements.get(index)) >= MIN_SEPARATE_BULK_BYTES) {
        addRun(elements.subList(runStartIndex, index));
        addPart(elements.get(index), 1);
        runStartIndex = index + 1;
      }
    }
    addRun(elements.subList(runStartIndex, elements.size()));
  }

  private void addRun(List<Reply> elements) {
    if (!elements.isEmpty()) {
      ByteBuf encoded = Unpooled.buffer();
      elements.forEach(element -> element.encode(encoded, version));
      byte[] bytes = ByteBufUtil.getBytes(encoded);
      addPart(new Reply.PreEncoded(bytes, bytes), elements.size());
    }
  }

  private void addPart(Reply part, int elementCount) {
    if (parts.size() == endIndexes.length) {
      endIndexes = Arrays.copyOf(endIndexes, 2 * endIndexes.length);
    }
    endIndexes[parts.size()] = size() + elementCount;
    parts.add(part);
    heapBytes += OVERHEAD_BYTES + countContentBytes(part);
  }

  private int getStartIndex(int partIndex) {
    return partIndex == 0 ? 0 : endIndexes[partIndex - 1];
  }

  private List<Reply> decodePart(int partIndex) {
    if (!(parts.get(partIndex) instanceof Reply.PreEncoded run)) {
      return List.of(parts.get(partIndex));
    }
    List<Reply> elements = new ArrayList<>();
    ReplyDecoder decoder = new ReplyDecoder();
    for (ByteBuf in = Unpooled.wrappedBuffer(run.getBytes(version)); in.isReadable(); ) {
      elements.add(Objects.requireNonNull(decoder.decode(in)));
    }
    return elements;
  }

  /** Returns the size of a bulk string, a run or a packed aggregate, and 0 for any other reply. */
  private long countContentBytes(Reply reply) {
    if (reply instanceof Reply.Bulk bulk) {
      return bulk.length();
    }
    if (reply instanceof Reply.PreEncoded run) {
      return run.getBytes(version).length;
    }
    return listElements(reply) instanceof PackedReplies packed ? packed.heapBytes : 0;
  }

  private static List<Reply> listElements(Reply reply) {
    if (reply instanceof Reply.Array array) {
      return array.elements();
    }
    if (reply instanceof Reply.Set set) {
      return set.elements();
    }
    return reply instanceof Reply.Map map ? map.keysAndValues() : List.of();
  }

  private static List<Reply> mapRange(
      List<Reply> elements, int startIndex, BiFunction<Integer, Reply, Reply> mapper) {
    List<Reply> results = new ArrayList<>(elements.size());
    elements.forEach(element -> results.add(mapper.apply(startIndex + results.size(), element)));
    return results;
  }

  @SuppressWarnings("ReferenceEquality") // Comparing the contents would decode them.
  private static boolean haveSameElements(List<Reply> first, List<Reply> second) {
    for (int index = 0; index < first.size(); index++) {
      if (first.get(index) != second.get(index)) {
        return false;
      }
    }
    return true;
  }
}
