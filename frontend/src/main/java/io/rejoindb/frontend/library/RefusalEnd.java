package io.rejoindb.frontend.library;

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
   * The end of the pipeline. The library resends each redirected or unanswered command by itself,
   * so a close would not keep a later one from being executed, but would shuffle the resent ones.
   */
  PIPELINE_END
}
