package io.rejoindb.client;

import io.rejoindb.resp.Reply;
import java.util.List;
import java.util.Optional;

/**
 * One page of a {@link Range}.
 *
 * @param next the query for the following page, or empty at the end of the range
 */
public record RangePage(List<StoredRecord> records, Optional<Range> next) {
  static RangePage parse(Range range, Reply reply) {
    List<Reply> fields = Replies.toList(reply);
    List<StoredRecord> records =
        Replies.toList(fields.get(1)).stream()
            .map(Replies::toList)
            .map(row -> Replies.toRecord(Replies.toText(row.get(0)), row.get(1), row.get(2)))
            .toList();
    return new RangePage(records, Replies.toOptionalBytes(fields.get(0)).map(range::after));
  }
}
