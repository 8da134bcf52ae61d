package io.rejoindb.resp.search;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.TreeSet;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * A query on one index: a conjunction of conditions, and an order. Its methods take the
 * <i>values</i> of a record, which for each field of the schema are the result of {@link
 * IndexField#encodeValues}.
 *
 * @param sortFieldIndex {@link #UNSORTED} if the hits are in the order of their keys
 */
public record SearchQuery(List<Condition> conditions, int sortFieldIndex) {
  public static final int UNSORTED = -1;

  /** The encoded values from {@code start} up to but excluding {@code end}. A tag is its start. */
  @SuppressWarnings("ArrayRecordComponent") // Records of this type are never compared.
  public record ValueRange(byte[] start, byte[] end) {
    boolean contains(byte[] value) {
      return Arrays.compareUnsigned(value, start) >= 0 && Arrays.compareUnsigned(value, end) < 0;
    }
  }

  /** Holds if a value of the field is in one of the disjoint and ascending {@code ranges}. */
  public record Condition(int fieldIndex, List<ValueRange> ranges) {
    /** Returns the first of the field's {@code values} that meets the condition, or null. */
    public byte @Nullable [] findMatch(List<byte[]> values) {
      for (byte[] value : values) {
        for (ValueRange range : ranges) {
          if (range.contains(value)) {
            return value;
          }
        }
      }
      return null;
    }
  }

  /** Parses the query of {@code request}, or throws a {@link SearchException}. */
  public static SearchQuery parse(SearchRequest request, IndexDefinition definition) {
    String sortAttribute = request.sortAttribute();
    return new SearchQuery(
        new QueryParser(request, definition).parseConditions(),
        sortAttribute == null ? UNSORTED : definition.getFieldIndex(sortAttribute));
  }

  public boolean matches(List<List<byte[]>> values) {
    for (Condition condition : conditions) {
      if (condition.findMatch(values.get(condition.fieldIndex)) == null) {
        return false;
      }
    }
    return true;
  }

  /** Returns the lowest value of the sort field, or null if there is none. */
  public byte @Nullable [] findSortValue(List<List<byte[]>> values) {
    return sortFieldIndex == UNSORTED || values.get(sortFieldIndex).isEmpty()
        ? null
        : values.get(sortFieldIndex).get(0);
  }

  /**
   * Returns those of a record's values on which this query depends, which are few however large its
   * fields are. {@code fieldReader} returns the text of the field with an index, or null.
   */
  public List<List<byte[]>> selectValues(
      IndexDefinition definition, IntFunction<byte @Nullable []> fieldReader) {
    List<List<byte[]>> values = new ArrayList<>();
    for (IndexField field : definition.getFields()) {
      int fieldIndex = values.size();
      List<Condition> fieldConditions =
          conditions.stream().filter(condition -> condition.fieldIndex == fieldIndex).toList();
      TreeSet<byte[]> selected = new TreeSet<>(IndexValues.ORDER);
      TreeSet<byte[]> lowest = new TreeSet<>(IndexValues.ORDER);
      if (fieldIndex == sortFieldIndex || !fieldConditions.isEmpty()) {
        field.visitValues(
            fieldReader.apply(fieldIndex),
            value -> {
              if (fieldConditions.stream()
                  .anyMatch(each -> each.findMatch(List.of(value)) != null)) {
                selected.add(value);
              }
              if (lowest.add(value) && lowest.size() > 1) {
                lowest.pollLast();
              }
            });
      }
      selected.addAll(lowest);
      values.add(List.copyOf(selected));
    }
    return values;
  }
}
