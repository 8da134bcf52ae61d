package io.rejoindb.commands.spec;

/**
 * How a router that serves the whole keyspace sends a command to the groups, and combines their
 * replies. A split command is atomic only within each slot.
 */
public enum Distribution {
  /** All keys must be in one slot. */
  SINGLE_SLOT,
  /** One command for each slot, with that slot's keys. The reply is the sum of the integers. */
  SPLIT_SUM,
  /** One command for each slot. The reply has one element for each key, in the request's order. */
  SPLIT_ARRAY,
  /** One command for each slot, in which a key keeps the words up to the next. The reply is OK. */
  SPLIT_OK,
  /** Every group runs it. The reply is the sum of the integers. */
  ALL_GROUPS_SUM,
  /** Every group runs it. The reply is the concatenation of the arrays. */
  ALL_GROUPS_ARRAY,
  /** Every group runs it. The reply is OK. */
  ALL_GROUPS_OK,
  /** Groups run it until one replies other than nil. */
  ANY_GROUP,
  /** It iterates over the keys of one group, with the cursor in its first argument. */
  GROUP_CURSOR,
  /** It is a command on secondary indexes, which only a router executes. */
  INDEXES,
  /** It goes to the group that its feed cursor names, or without one to the owner of its key. */
  FEED_CURSOR
}
