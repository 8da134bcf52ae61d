package io.rejoindb.resp.search;

import io.rejoindb.resp.HashSlots;
import java.util.Arrays;
import java.util.OptionalLong;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * A <i>term</i> is a 64-bit hash of one tag of a partitioned field. It selects the slot and the
 * rows that list the tag's records. Readers verify each record, so a collision costs only time. The
 * hash is part of the disk format.
 */
public final class LookupTerms {
  /** With more rows, a query asks all groups, which costs less than reading each record. */
  public static final int MAX_KEY_COUNT = 256;

  private static final long FNV_OFFSET_BASIS = 0xcbf29ce484222325L;
  private static final long FNV_PRIME = 0x100000001b3L;

  private LookupTerms() {}

  /** Returns the distinct terms in {@code text}, the value of a field, in ascending order. */
  public static long[] listTerms(
      IndexDefinition definition, int fieldIndex, byte @Nullable [] text) {
    LongStream.Builder builder = LongStream.builder();
    definition
        .getFields()
        .get(fieldIndex)
        .visitValues(text, tag -> builder.add(computeTerm(fieldIndex, tag)));
    long[] terms = builder.build().toArray();
    Arrays.sort(terms);

    int distinctCount = 0;
    for (long term : terms) {
      if (distinctCount == 0 || terms[distinctCount - 1] != term) {
        terms[distinctCount++] = term;
      }
    }
    return Arrays.copyOf(terms, distinctCount);
  }

  /**
   * Returns a term that every match of {@code query} has, if there is one. Alternative tags have
   * none: a record could change from one to another between the reads of their rows.
   */
  public static OptionalLong findTerm(IndexDefinition definition, SearchQuery query) {
    for (SearchQuery.Condition condition : query.conditions()) {
      if (definition.getFields().get(condition.fieldIndex()).isPartitioned()
          && condition.ranges().size() == 1) {
        return OptionalLong.of(
            computeTerm(condition.fieldIndex(), condition.ranges().get(0).start()));
      }
    }
    return OptionalLong.empty();
  }

  public static int getSlot(long term) {
    return Math.floorMod(term ^ (term >>> Integer.SIZE), HashSlots.SLOT_COUNT);
  }

  private static long computeTerm(int fieldIndex, byte[] tag) {
    long hash = (FNV_OFFSET_BASIS ^ fieldIndex) * FNV_PRIME;
    for (byte value : tag) {
      hash = (hash ^ Byte.toUnsignedInt(value)) * FNV_PRIME;
    }
    return hash;
  }
}
