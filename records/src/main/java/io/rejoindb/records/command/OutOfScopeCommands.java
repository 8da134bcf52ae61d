package io.rejoindb.records.command;

import io.rejoindb.records.keyspace.KeyspaceReader;
import java.util.ArrayList;
import java.util.List;

/** Valkey's commands for what RejoinDB does not store or do. Each replies an error that says so. */
final class OutOfScopeCommands {
  private OutOfScopeCommands() {}

  static List<Command> createCommands() {
    List<Command> commands = new ArrayList<>();
    addGroup(
        commands,
        "lists",
        """
        blmove blmpop blpop brpop brpoplpush lindex linsert llen lmove lmpop lpop lpos lpush lpushx
        lrange lrem lset ltrim rpop rpoplpush rpush rpushx sort sort_ro\
        """);
    addGroup(
        commands,
        "sets",
        """
        sadd scard sdiff sdiffstore sinter sintercard sinterstore sismember smembers smismember
        smove spop srandmember srem sscan sunion sunionstore\
        """);
    addGroup(
        commands,
        "sorted sets",
        """
        bzmpop bzpopmax bzpopmin zadd zcard zcount zdiff zdiffstore zincrby zinter zintercard
        zinterstore zlexcount zmpop zmscore zpopmax zpopmin zrandmember zrange zrangebylex
        zrangebyscore zrangestore zrank zrem zremrangebylex zremrangebyrank zremrangebyscore
        zrevrange zrevrangebylex zrevrangebyscore zrevrank zscan zscore zunion zunionstore\
        """);
    addGroup(
        commands,
        "streams",
        """
        xack xadd xautoclaim xclaim xdel xgroup xinfo xlen xpending xrange xread xreadgroup
        xrevrange xsetid xtrim\
        """);
    addGroup(
        commands,
        "geospatial indexes",
        "geoadd geodist geohash geopos georadius georadiusbymember geosearch geosearchstore");
    addGroup(commands, "HyperLogLogs", "pfadd pfcount pfmerge");
    addGroup(commands, "bit fields", "bitcount bitfield bitfield_ro bitop bitpos");
    addGroup(
        commands,
        "expiring hash fields",
        """
        hexpire hexpireat hexpiretime hgetex hpersist hpexpire hpexpireat hpexpiretime hpttl hsetex
        httl\
        """);
    addGroup(commands, "serialized values", "dump restore migrate");
    addGroup(commands, "scripts", "eval eval_ro evalsha evalsha_ro fcall fcall_ro script");
    addGroup(
        commands,
        "pub/sub channels",
        """
        psubscribe publish pubsub punsubscribe spublish ssubscribe subscribe sunsubscribe
        unsubscribe\
        """);
    return commands;
  }

  private static void addGroup(List<Command> commands, String group, String names) {
    Command.Handler<KeyspaceReader> handler =
        (_, _) -> {
          throw new IllegalStateException("a command for " + group + " passed validation");
        };
    for (String name : names.replace('\n', ' ').split(" ", -1)) {
      commands.add(
          new Command(
              name, group, -1, Command.KeyPositions.NONE, Command.Kind.OUT_OF_SCOPE, handler));
    }
  }
}
