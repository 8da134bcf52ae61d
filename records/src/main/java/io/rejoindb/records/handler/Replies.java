package io.rejoindb.records.handler;

import io.rejoindb.resp.Reply;
import java.util.List;

/** Builds the replies that several commands share. */
public final class Replies {
  private static final Reply ZERO = Reply.integer(0);
  private static final Reply ONE = Reply.integer(1);

  private Replies() {}

  public static Reply ofBoolean(boolean value) {
    return value ? ONE : ZERO;
  }

  /** Returns one page of {@code SCAN} or {@code HSCAN}. */
  public static Reply ofScanPage(long nextCursor, List<Reply> elements) {
    return Reply.array(Reply.bulk(Long.toString(nextCursor)), Reply.array(elements));
  }
}
