package io.rejoindb.resp.search;

import io.rejoindb.resp.Reply;
import java.util.Locale;

/** An index definition or a query is invalid, or exceeds a limit. */
public final class SearchException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  /** Creates an error whose message is {@code ERR} and the formatted text. */
  @SuppressWarnings("AnnotateFormatMethod") // The client has no dependency on the annotation.
  public SearchException(String format, Object... values) {
    super("ERR " + String.format(Locale.ROOT, format, values), null, false, false);
  }

  public static SearchException ofUnknownIndex(String name) {
    // Libraries recognize a missing index by either phrase.
    return new SearchException("Unknown index name '%s': no such index", name);
  }

  public Reply.SimpleError toReply() {
    return new Reply.SimpleError(String.valueOf(getMessage()));
  }
}
