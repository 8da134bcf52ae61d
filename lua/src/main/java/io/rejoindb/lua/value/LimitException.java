package io.rejoindb.lua.value;

/** A script has exceeded a limit. Lua code cannot catch it. */
public final class LimitException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  public LimitException(String message) {
    super(message, null, false, false);
  }
}
