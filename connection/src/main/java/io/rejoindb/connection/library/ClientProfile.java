package io.rejoindb.connection.library;

import java.util.regex.Pattern;

/**
 * The library that a client has named with {@code CLIENT SETINFO}, as far as it needs other replies
 * than the protocol's ordinary ones. No other class looks at a library's name or version.
 */
public enum ClientProfile {
  GENERIC,
  /** Version 6.2 or later. Earlier ones resend a pipeline only as a whole. */
  IOREDIS,
  /** See {@code JedisScans}. */
  JEDIS,
  /** See {@code LettuceReroutes}. */
  LETTUCE,
  /** See {@code NodeRedisRedirects}. */
  NODE_REDIS,
  REDIS_PY,
  /** The Java client and the gateway, which route every command by slot. */
  REJOINDB;

  private static final Pattern IOREDIS_VERSION =
      Pattern.compile("(6\\.([2-9]|\\d{2,})|[7-9]|\\d{2,})\\..*");

  /** Frameworks append their own name to that of the library. */
  public static ClientProfile of(String libraryName, String libraryVersion) {
    if (libraryName.startsWith("redis-py")) {
      return REDIS_PY;
    }
    if (libraryName.startsWith("ioredis")) {
      return IOREDIS_VERSION.matcher(libraryVersion).matches() ? IOREDIS : GENERIC;
    }
    if (libraryName.startsWith("node-redis")) {
      return NODE_REDIS;
    }
    if (libraryName.equals("rejoindb")) {
      return REJOINDB;
    }
    if (libraryName.startsWith("Lettuce")) {
      return LETTUCE;
    }
    return libraryName.startsWith("jedis") ? JEDIS : GENERIC;
  }

  /**
   * Returns whether the library gives a connection to one call at a time, and repeats that whole
   * call after a connection error, also its answered writes.
   */
  public boolean repeatsCalls() {
    return getRefusalEnd() == RefusalEnd.NEXT_CALL;
  }

  /** Returns whether a shared connection goes on with its later commands after a close. */
  public boolean continuesAfterClose() {
    return this == IOREDIS || this == LETTUCE || this == NODE_REDIS;
  }

  public RefusalEnd getRefusalEnd() {
    return switch (this) {
      case REDIS_PY -> RefusalEnd.NEXT_CALL;
      case IOREDIS -> RefusalEnd.NEXT_BOUNDARY;
      case GENERIC, JEDIS, LETTUCE, NODE_REDIS, REJOINDB -> RefusalEnd.NEW_CONNECTION;
    };
  }
}
