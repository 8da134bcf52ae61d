package io.rejoindb.records.type.collection;

import io.rejoindb.records.keyspace.KeyspaceReader;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/** An operation on the names of the elements of sets and sorted sets. */
public enum SetOperation {
  INTERSECTION,
  UNION,
  DIFFERENCE;

  /** Roughly the heap of an element in a result, beyond that of a reply. */
  private static final int RESULT_OVERHEAD_BYTES = 96;

  /** Returns the names in the result, which count as held by the request. */
  public List<byte[]> listNames(KeyspaceReader keyspace, List<CollectionReader> sources) {
    Set<ByteBuffer> foundNames = new HashSet<>();
    List<byte[]> names = new ArrayList<>();
    visitNames(
        sources,
        name -> {
          if (this != UNION || foundNames.add(ByteBuffer.wrap(name))) {
            countResultElement(keyspace, name);
            names.add(name);
          }
          return true;
        });
    return names;
  }

  /** Counts the memory of the element {@code name} of a result. */
  public static void countResultElement(KeyspaceReader keyspace, byte[] name) {
    keyspace.countReadBytes((long) RESULT_OVERHEAD_BYTES + name.length);
  }

  /**
   * Returns the size of the intersection of {@code sources}, but at most a positive {@code limit}.
   */
  public static long countIntersection(List<CollectionReader> sources, long limit) {
    long[] count = {0};
    INTERSECTION.visitNames(sources, _ -> ++count[0] != limit);
    return count[0];
  }

  /** Only a union passes a name more than once. */
  private void visitNames(List<CollectionReader> sources, Predicate<byte[]> visitor) {
    if (this == UNION) {
      sources.forEach(source -> source.visitElements(element -> visitor.test(element.name())));
      return;
    }
    List<CollectionReader> others = new ArrayList<>(sources);
    if (this == INTERSECTION) {
      others.sort(Comparator.comparingLong(CollectionReader::getElementCount));
    }
    CollectionReader first = others.removeFirst();
    first.visitElements(element ->
        !others.stream()
                .allMatch(other -> other.hasElement(element.name()) == (this == INTERSECTION))
            || visitor.test(element.name()));
  }
}
