package io.rejoindb.records.reply;

import io.rejoindb.records.keyspace.KeyspaceReader;
import io.rejoindb.resp.Reply;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;

/** Builds an array whose length depends on stored data, and counts its memory as it grows. */
public final class ArrayReplyBuilder {
  private final KeyspaceReader keyspace;
  private final List<Reply> elements = new ArrayList<>();

  public ArrayReplyBuilder(KeyspaceReader keyspace) {
    this.keyspace = keyspace;
  }

  /** Returns an array with the result of {@code converter} for each of {@code items}. */
  public static <T> Reply convertItems(
      KeyspaceReader keyspace, List<T> items, Function<T, Reply> converter) {
    ArrayReplyBuilder builder = new ArrayReplyBuilder(keyspace);
    items.forEach(item -> builder.addElement(() -> converter.apply(item)));
    return builder.build();
  }

  public void addElement(Supplier<Reply> element) {
    elements.add(keyspace.buildReplyPart(element));
  }

  public int getElementCount() {
    return elements.size();
  }

  public Reply build() {
    return Reply.array(elements);
  }
}
