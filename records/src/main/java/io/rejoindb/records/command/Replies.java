package io.rejoindb.records.command;

import io.rejoindb.records.keyspace.HashField;
import io.rejoindb.resp.Reply;
import java.util.ArrayList;
import java.util.List;

/** Builds the replies that several commands share. */
final class Replies {
  private static final Reply ZERO = Reply.integer(0);
  private static final Reply ONE = Reply.integer(1);

  private Replies() {}

  static Reply ofBoolean(boolean value) {
    return value ? ONE : ZERO;
  }

  /** Returns names and values in alternation. */
  static List<Reply> flattenFields(List<HashField> fields) {
    List<Reply> elements = new ArrayList<>(2 * fields.size());
    for (HashField field : fields) {
      elements.add(Reply.bulk(field.name()));
      elements.add(Reply.bulk(field.value()));
    }
    return elements;
  }

  /** Returns one page of {@code SCAN} or {@code HSCAN}. */
  static Reply ofScanPage(long nextCursor, List<Reply> elements) {
    return Reply.array(Reply.bulk(Long.toString(nextCursor)), Reply.array(elements));
  }
}
