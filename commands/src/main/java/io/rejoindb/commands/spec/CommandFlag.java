package io.rejoindb.commands.spec;

/** A property of a command on which its routing or scheduling depends. */
public enum CommandFlag {
  /** It may change records. */
  WRITE,
  /** It reads only which keys the group has, their types and their expiry times. */
  LISTS_KEYS,
  /** Its reply is the number of keys in the group. */
  COUNTS_KEYS,
  /** It deletes every record of the group. */
  DELETES_ALL_KEYS,
  /** Its key only selects the group, all of whose slots it reads or changes. */
  SPANS_GROUP,
  /** It runs a Lua script, which may use any key in the slot of those that it names. */
  RUNS_SCRIPT,
  /** Outside a transaction, it waits for elements; see {@link BlockingCall}. */
  BLOCKING,
  /** It publishes a message to the channel in its first argument. */
  PUBLISHES,
  /** {@code MULTI} cannot queue it. */
  NO_MULTI,
  /** Neither {@code RJ.TXN} nor {@code RJ.ONCE} can run it, although it has a key. */
  NO_NESTING,
  /** It is a step of a gateway's request, so a gateway refuses it from its own clients. */
  ROUTER_ONLY,
  /** It is a Valkey command that RejoinDB answers with an error. Its group is the reason. */
  OUT_OF_SCOPE
}
