package io.rejoindb.gateway.command;

import io.rejoindb.commands.spec.CommandSpec;
import io.rejoindb.resp.PackedReplies;
import io.rejoindb.resp.Reply;
import java.util.List;
import java.util.random.RandomGenerator;

/** {@code DBSIZE}, {@code KEYS} and {@code RANDOMKEY} of the whole cluster. */
final class AllSlotsRead extends SurveyRequest {
  private final CommandSpec spec;
  private final RandomGenerator random;

  AllSlotsRead(CommandSpec spec, byte[][] words, RandomGenerator random) {
    super(words);
    this.spec = spec;
    this.random = random;
  }

  @Override
  public boolean isWrite() {
    return false;
  }

  @Override
  void onSurveyed(List<GroupResult> groupResults) {
    List<Reply> replies = groupResults.stream().map(GroupResult::reply).toList();
    complete(
        switch (spec.getDistribution()) {
          case ALL_GROUPS_SUM ->
              Reply.integer(replies.stream().mapToLong(each -> ((Reply.Int) each).value()).sum());
          case ALL_GROUPS_ARRAY ->
              Reply.array(
                  PackedReplies.concatenate(
                      replies.stream().map(each -> ((Reply.Array) each).elements()).toList()));
          case ANY_GROUP ->
              drawKey(replies.stream().filter(each -> !each.equals(Reply.NULL)).toList(), random);
          default -> throw new IllegalStateException(spec + " is no read of all groups");
        });
  }

  static Reply drawKey(List<Reply> keys, RandomGenerator random) {
    return keys.isEmpty() ? Reply.NULL : keys.get(random.nextInt(keys.size()));
  }
}
