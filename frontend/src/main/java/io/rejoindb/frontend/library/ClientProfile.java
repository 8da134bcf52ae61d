package io.rejoindb.frontend.library;

import java.util.regex.Pattern;

/**
 * The library that a client has named with {@code CLIENT SETINFO}, as far as it needs other replies
 * than the protocol's ordinary ones. No other class looks at a library's name or version.
 */
public enum ClientProfile {
  GENERIC,
  /** Version 6.2 or later. Earlier ones resend a pipeline only as a whole. */
  IOREDIS,
  /** See {@link JedisScans}. */
  JEDIS,
  /** See {@link LettuceReroutes}. */
  LETTUCE,
  /** See {@link NodeRedisRedirects}. */
  NODE_REDIS,
  REDIS_PY,
  /** The first version that sends its name. It ignores repeated ranges in {@code CLUSTER SLOTS}. */
  REDIS_PY_5_0,
  /** The Java client and the gateway, which route every command by slot. */
  REJOINDB;

  private static final Pattern IOREDIS_VERSION =
      Pattern.compile("(6\\.([2-9]|\\d{2,})|[7-9]|\\d{2,})\\..*");

  /** Frameworks append their own name to that of the library. */
  public static ClientProfile of(String libraryName, String libraryVersion) {
    if (libraryName.startsWith("redis-py")) {
      return libraryVersion.startsWith("5.0.") ? REDIS_PY_5_0 : REDIS_PY;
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

  public RefusalEnd getRefusalEnd() {
    return switch (this) {
      case REDIS_PY, REDIS_PY_5_0 -> RefusalEnd.NEXT_CALL;
      case IOREDIS -> RefusalEnd.NEXT_BOUNDARY;
      case GENERIC, JEDIS, LETTUCE, NODE_REDIS, REJOINDB -> RefusalEnd.NEW_CONNECTION;
    };
  }
}
