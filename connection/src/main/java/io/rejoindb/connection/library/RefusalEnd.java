package io.rejoindb.connection.library;

/** What lets a client write again after a refused or redirected write. */
public enum RefusalEnd {
  /** Nothing shows that the client has read the error, so it needs a new connection. */
  NEW_CONNECTION,

  /**
   * The start of the library's next call. It gives a connection to one call at a time, and reads
   * all replies before the next. A close would make it repeat executed writes, even of other calls.
   */
  NEXT_CALL,

  /**
   * A command that the library adds between two pipelines. It resends each unanswered command to a
   * random node, so a close would shuffle them.
   */
  NEXT_BOUNDARY
}
