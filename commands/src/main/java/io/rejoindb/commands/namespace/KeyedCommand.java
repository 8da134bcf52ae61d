package io.rejoindb.commands.namespace;

import io.rejoindb.commands.spec.CommandSpec;
import io.rejoindb.resp.PackedReplies;
import io.rejoindb.resp.Reply;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * A command with keys, as the replicas get it.
 *
 * @param replyMapper turns the replica's reply into the client's
 */
public record KeyedCommand(CommandSpec spec, byte[][] words, UnaryOperator<Reply> replyMapper) {
  public int computeSlot() {
    return spec.computeSlot(words);
  }

  /** Maps an array with one reply for each of {@code mappers}, and returns any other as it is. */
  public static Reply mapReplies(List<UnaryOperator<Reply>> mappers, Reply reply) {
    return reply instanceof Reply.Array(List<Reply> replies)
        ? Reply.array(
            PackedReplies.mapElements(replies, (index, each) -> mappers.get(index).apply(each)))
        : reply;
  }
}
