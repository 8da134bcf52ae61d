package io.rejoindb.resp;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What a client must know of a command, without the servers' command tables. {@code
 * CommandTraitsTest} compares it with those. Each method takes the name and arguments of a call.
 */
public final class CommandTraits {
  private static final int MAX_NAME_LENGTH = 32;

  private static final Set<String> WRITES =
      parseNames(
          """
          append blmove blmpop blpop brpop brpoplpush bzmpop bzpopmax bzpopmin copy decr decrby
          del delifeq expire expireat flushall flushdb ft.create ft.dropindex getdel getex
          getset hdel hgetdel hincrby hincrbyfloat hmset hset hsetnx incr incrby incrbyfloat
          linsert lmove lmpop lpop lpush lpushx lrem lset ltrim mset msetex msetnx persist
          pexpire pexpireat psetex publish rename renamenx restore rj.load rj.once rpop
          rpoplpush rpush rpushx sadd sdiffstore set setbit setex setnx setrange sinterstore
          smove spop spublish srem sunionstore unlink xack xadd xautoclaim xclaim xdel xgroup
          xreadgroup xsetid xtrim zadd zdiffstore zincrby zinterstore zmpop zpopmax zpopmin
          zrangestore zrem zremrangebylex zremrangebyrank zremrangebyscore zunionstore
          rj.batch rj.exec rj.flush rj.forget rj.setcatalog
          """);

  private static final Set<String> GROUP_COMMANDS =
      parseNames("dbsize flushall flushdb keys randomkey scan");
  private static final Set<String> WRITING_SCRIPTS = parseNames("eval evalsha rj.eval");

  private static final Set<String> CONNECTION_COMMANDS =
      parseNames(
          """
          asking auth discard exec hello multi psubscribe punsubscribe quit readonly readwrite reset
          rj.deadline rj.elapsed rj.protocol rj.session rj.standby select ssubscribe subscribe
          sunsubscribe unsubscribe unwatch watch
          """);

  private static final Set<String> STATELESS_CLIENT_SUBCOMMANDS =
      parseNames("getname id info list unblock");

  /** The commands whose first key is not their first argument. */
  private static final Map<String, KeyLocator> KEY_LOCATORS = createKeyLocators();

  private interface KeyLocator {
    /** Returns the index of the first key. It is beyond {@code words} if there is no key. */
    int findKeyIndex(byte[][] words);
  }

  private CommandTraits() {}

  /** Returns the first key, or null. For an unknown command that is the first argument. */
  public static byte @Nullable [] findFirstKey(byte[][] words) {
    KeyLocator locator = KEY_LOCATORS.get(decodeName(words[0]));
    int index = locator == null ? 1 : locator.findKeyIndex(words);
    return index < words.length ? words[index] : null;
  }

  /** Returns whether the command covers all keys of the one group that gets it. */
  public static boolean spansGroup(byte[][] words) {
    return GROUP_COMMANDS.contains(decodeName(words[0]));
  }

  /** Returns whether the command is a write for every user, unlike a script or {@code RJ.TXN}. */
  public static boolean isWrite(byte[][] words) {
    return WRITES.contains(decodeName(words[0]));
  }

  /**
   * Returns whether this is an {@code RJ.TXN} with a write or a script that may write. Operands
   * that look like such a {@code DO} clause count too.
   */
  public static boolean isWritingTransaction(byte[][] words) {
    if (!decodeName(words[0]).equals("rj.txn")) {
      return false;
    }
    for (int index = 2; index + 2 < words.length; index++) {
      byte[] name = words[index + 2];
      if (decodeName(words[index]).equals("do")
          && decodeName(words[index + 1]).matches("\\d+")
          && (WRITES.contains(decodeName(name)) || isWritingScript(name))) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether the command {@code name} keeps the writes that precede its error. */
  public static boolean isWritingScript(byte[] name) {
    return WRITING_SCRIPTS.contains(decodeName(name));
  }

  /** Returns whether the command affects the later requests of its connection. */
  public static boolean changesConnection(byte[][] words) {
    String name = decodeName(words[0]);
    return name.equals("client")
        ? words.length > 1 && !STATELESS_CLIENT_SUBCOMMANDS.contains(decodeName(words[1]))
        : CONNECTION_COMMANDS.contains(name);
  }

  private static Map<String, KeyLocator> createKeyLocators() {
    Map<String, KeyLocator> locators = new HashMap<>();
    Map.<String, KeyLocator>of(
            "lmpop memory msetex rj.eval rj.eval_ro sintercard xgroup xinfo zdiff zinter zintercard zmpop zunion",
            words -> 2,
            "blmpop bzmpop",
            words -> 3,
            "eval eval_ro evalsha evalsha_ro",
            words -> words.length > 2 && !decodeName(words[2]).equals("0") ? 3 : words.length,
            "xread xreadgroup",
            CommandTraits::findStreamKeyIndex,
            "publish",
            words -> words.length)
        .forEach(
            (names, locator) -> parseNames(names).forEach(name -> locators.put(name, locator)));
    return locators;
  }

  /** A group or a consumer may be named {@code STREAMS}. */
  private static int findStreamKeyIndex(byte[][] words) {
    int index = 1;
    while (index < words.length && !decodeName(words[index]).equals("streams")) {
      index += decodeName(words[index]).equals("group") ? 3 : 1;
    }
    return index + 1;
  }

  private static String decodeName(byte[] word) {
    return word.length > MAX_NAME_LENGTH ? "" : new String(word, US_ASCII).toLowerCase(Locale.ROOT);
  }

  private static Set<String> parseNames(String names) {
    return Set.copyOf(Arrays.asList(names.strip().split("\\s+", -1)));
  }
}
