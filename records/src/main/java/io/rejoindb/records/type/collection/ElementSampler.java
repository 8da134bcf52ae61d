package io.rejoindb.records.type.collection;

import static java.util.Objects.requireNonNull;

import io.rejoindb.commands.reply.ReplySizes;
import io.rejoindb.commands.syntax.Arguments;
import io.rejoindb.commands.syntax.CommandException;
import io.rejoindb.records.keyspace.KeyspaceReader;
import io.rejoindb.records.row.LongNames;
import io.rejoindb.resp.Reply;
import io.rejoindb.resp.feed.HashField;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Picks random elements of a type with {@link Layout#HASHED_ELEMENTS}. */
public final class ElementSampler {
  private static final long MAX_RANDOM_COUNT = 1 << 20;

  /** Element rows are sampled in runs of this length, which evens out the gaps between them. */
  private static final long SAMPLE_SIZE = 32;

  private final CollectionReader collection;
  private final SplittableRandom random;

  /**
   * Samples {@code collection} for the command with {@code arguments}. A request that misses the
   * cache runs again once its rows are fetched, and must then read the same ones. So the seed is
   * the identity hash of the request's key, which is random but the same in each run.
   */
  public ElementSampler(CollectionReader collection, Arguments arguments) {
    this.collection = collection;
    random = new SplittableRandom(System.identityHashCode(arguments.getKey()));
  }

  /**
   * Executes {@code HRANDFIELD} or its equivalent.
   *
   * @param valuesOption the keyword that adds the values, or null if the type has none
   */
  public static Reply pickElements(
      CollectionType type,
      KeyspaceReader keyspace,
      Arguments arguments,
      @Nullable String valuesOption,
      Function<byte[], Reply> valueConverter) {
    if (valuesOption == null && arguments.getCount() > 3) {
      throw Arguments.createSyntaxError();
    }
    long count = arguments.getCount() == 2 ? 1 : arguments.getLong(2);
    boolean withValues = arguments.getCount() == 4 && arguments.getKeyword(3).equals(valuesOption);
    if (arguments.getCount() > 3 && !withValues) {
      throw Arguments.createSyntaxError();
    }
    if (count < -MAX_RANDOM_COUNT || (withValues && count > Long.MAX_VALUE / 2)) {
      throw CommandException.ofRequestLimit("ERR value is out of range");
    }
    List<Reply> elements =
        new ElementSampler(type.openReader(keyspace, arguments.getKey()), arguments)
            .pickReplies(count, withValues ? valueConverter : null);
    if (arguments.getCount() == 2) {
      return elements.isEmpty() ? Reply.NULL : elements.getFirst();
    }
    return withValues ? new Reply.Pairs(elements) : Reply.array(elements);
  }

  /** Returns the names of {@code count} distinct elements, or of all, in random order. */
  public List<byte[]> pickNames(long count) {
    List<HashField> sample = readSample(Math.max(count, SAMPLE_SIZE));
    Collections.shuffle(sample, random);
    return sample.stream().limit(count).map(element -> loadName(element.name())).toList();
  }

  /** The sample has counted {@code storedName}. */
  private byte[] loadName(byte[] storedName) {
    byte[] name = collection.resolveName(storedName);
    if (LongNames.isLong(name)) {
      collection.countHeldBytes(name.length);
    }
    return name;
  }

  /** Picks {@code count} distinct elements, or minus {@code count} elements with repetition. */
  private List<Reply> pickReplies(long count, @Nullable Function<byte[], Reply> valueConverter) {
    List<byte[]> names = pickNames(Math.abs(count));
    boolean isDistinct = count >= 0 || names.isEmpty();
    int[] indexes =
        isDistinct ? IntStream.range(0, names.size()).toArray() : drawIndexes((int) -count);
    List<HashField> elements =
        names.stream()
            .limit(IntStream.of(indexes).max().orElse(-1) + 1L)
            .map(name ->
                new HashField(
                    name,
                    valueConverter == null
                        ? CollectionReader.NO_VALUE
                        : requireNonNull(collection.getValue(name))))
            .toList();
    if (isDistinct) {
      return List.copyOf(viewElements(elements, indexes, valueConverter));
    }
    for (int index : indexes) {
      HashField element = elements.get(index);
      collection.keyspace.countReadBytes((long) element.name().length + element.value().length);
    }
    return viewElements(elements, indexes, valueConverter);
  }

  /** Draws among all elements, and maps each that is new to the next of a shuffled sample. */
  private int[] drawIndexes(int drawCount) {
    collection.keyspace.countWork((long) drawCount * ReplySizes.ELEMENT_OVERHEAD_BYTES);
    int[] indexes = new int[drawCount];
    int distinctCount = 0;
    for (int draw = 0; draw < drawCount; draw++) {
      long index = random.nextLong(collection.getElementCount());
      indexes[draw] = index < distinctCount ? (int) index : distinctCount++;
    }
    return indexes;
  }

  /** Creates each reply on demand: millions of live objects make a long garbage collection. */
  private static List<Reply> viewElements(
      List<HashField> sample, int[] indexes, @Nullable Function<byte[], Reply> valueConverter) {
    int repliesPerElement = valueConverter == null ? 1 : 2;
    return new AbstractList<>() {
      @Override
      public Reply get(int index) {
        HashField element = sample.get(indexes[index / repliesPerElement]);
        return valueConverter == null || index % 2 == 0
            ? Reply.bulk(element.name())
            : valueConverter.apply(element.value());
      }

      @Override
      public int size() {
        return indexes.length * repliesPerElement;
      }
    };
  }

  /** Returns at least {@code size} stored names, or all. */
  private List<HashField> readSample(long size) {
    if (collection.getElementCount() <= 2 * Math.min(size, Integer.MAX_VALUE)) {
      return new ArrayList<>(collection.readNames(CollectionReader.START, Long.MAX_VALUE));
    }
    List<HashField> sample =
        new ArrayList<>(collection.readNames(ElementScans.createPosition(random.nextInt()), size));
    if (sample.size() < size) {
      sample.addAll(collection.readNames(CollectionReader.START, size - sample.size()));
    }
    return sample;
  }
}
