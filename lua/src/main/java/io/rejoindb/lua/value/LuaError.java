package io.rejoindb.lua.value;

/** An error that {@code pcall} catches. */
public final class LuaError extends RuntimeException {
  private static final long serialVersionUID = 1L;

  private final transient Object value;
  private final boolean needsPosition;

  /** Creates an error whose {@code message} gets the position of the running Lua code. */
  public LuaError(String message) {
    this(message, true);
  }

  private LuaError(Object value, boolean needsPosition) {
    super(value instanceof String message ? message : null, null, false, false);
    this.value = value;
    this.needsPosition = needsPosition;
  }

  /** Creates an error that is caught as exactly {@code value}. */
  public static LuaError ofValue(Object value) {
    return new LuaError(value, false);
  }

  public Object getValue() {
    return value;
  }

  public boolean needsPosition() {
    return needsPosition;
  }
}
