package io.rejoindb.commands.spec;

import java.util.List;
import java.util.Set;

/** Tells the writes that may add data from those that a nearly full group still executes. */
public final class DataGrowth {
  /** These remove data, now or at an expiry time. */
  private static final Set<String> REMOVING_NAMES =
      Set.of(
          """
          del unlink delifeq getdel flushall flushdb rj.flush rj.forget rj.setcatalog expire pexpire expireat pexpireat
          hdel hgetdel lpop rpop lmpop blpop brpop blmpop lrem ltrim spop srem
          zpopmin zpopmax zmpop bzpopmin bzpopmax bzmpop zrem zremrangebyrank zremrangebyscore
          zremrangebylex xdel xtrim xack
          """
              .split("\\s+", -1));

  private DataGrowth() {}

  /** Returns whether the command in {@code words}, or one that it runs, may add data. */
  public static boolean mayAddData(byte[][] words) {
    return mayAddData(words, /* isReplyStored= */ false);
  }

  /** Like {@link #mayAddData(byte[][])}, for a step of a batch, whose token stores its reply. */
  public static boolean mayStepAddData(byte[][] words) {
    return mayAddData(words, /* isReplyStored= */ true);
  }

  /** A token stores its command's reply, so a read under one adds a copy of what it returns. */
  private static boolean mayAddData(byte[][] words, boolean isReplyStored) {
    CommandSpec spec = CommandSpecs.find(words[0]);
    if (spec == null || REMOVING_NAMES.contains(spec.getName())) {
      return false;
    }
    if (!spec.isWrite()) {
      return isReplyStored;
    }
    boolean areNestedRepliesStored = isReplyStored || spec.equals(CommandSpecs.ONCE);
    List<Invocation> nested = spec.listNestedCommands(words);
    // A batch ends before a later step that may.
    int stepCount = spec.getName().equals("rj.batch") ? 1 : nested.size();
    return nested.isEmpty()
        || nested.stream()
            .limit(stepCount)
            .anyMatch(command -> mayAddData(command.words(), areNestedRepliesStored));
  }
}
