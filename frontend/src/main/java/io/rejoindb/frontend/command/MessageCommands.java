package io.rejoindb.frontend.command;

import io.rejoindb.commands.channel.MessageBatch;
import io.rejoindb.commands.channel.MessageStart;
import io.rejoindb.commands.channel.ServedRange;
import io.rejoindb.commands.syntax.Arguments;
import io.rejoindb.commands.syntax.CommandException;
import io.rejoindb.connection.command.LocalCommand;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.LeaderHint;
import io.rejoindb.frontend.cluster.Redirections;
import io.rejoindb.frontend.state.ClientState;
import io.rejoindb.records.channel.MessageLog;
import io.rejoindb.records.execution.ActiveSession;
import io.rejoindb.records.execution.session.CommittedState;
import io.rejoindb.resp.HashSlots;
import io.rejoindb.resp.Reply;
import io.rejoindb.topology.Topology;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * The commands with which a process that has subscribers reads the group's messages. They need no
 * confirmation of the leadership: a deposed leader has only committed messages, and a reader that
 * it delays misses none.
 */
final class MessageCommands {
  private static final Reply NOT_READY = Reply.error("NOTAPPLIED no leader has these messages yet");
  private static final Reply GAP =
      Reply.error(MessageBatch.GAP_CODE + " the messages after that position are no longer known");
  private static final int MAX_WAKE_ID_LENGTH = 64;

  private MessageCommands() {}

  static List<LocalCommand<ClientState>> createCommands() {
    return List.of(
        createCommand("start", 4, MessageCommands::executeStart),
        createCommand("read", 8, MessageCommands::executeRead));
  }

  private static LocalCommand<ClientState> createCommand(
      String name, int arity, BiFunction<ClientState, Arguments, Reply> handler) {
    return LocalCommand.create(
        "rj.messages|" + name,
        arity,
        LocalCommand.Kind.NO_TRANSACTION,
        (client, words) -> {
          try {
            return handler.apply(client, new Arguments("rj.messages", words.values()));
          } catch (CommandException failure) {
            return failure.toReply();
          }
        });
  }

  /** {@code RJ.MESSAGES START key age-milliseconds}. */
  private static Reply executeStart(ClientState client, Arguments arguments) {
    Topology topology = client.getContext().topology();
    int slot = HashSlots.computeSlot(arguments.getBytes(2));
    GroupId owner = topology.getSlotMap().getOwner(slot);
    if (!topology.acceptsSlot(slot)) {
      return client.getGroupRedirects().createRedirect(slot, owner);
    }
    CommittedState state = findServingState(client);
    if (state == null) {
      return redirectToLeader(client, slot);
    }
    List<ServedRange> ranges = listRanges(state);
    long ageNanos = TimeUnit.MILLISECONDS.toNanos(arguments.getLong(3));
    return new MessageStart(
            topology.getOwnGroup().value(),
            state.getHistory().id().toString(),
            ranges,
            state.getIndex().value(),
            client.getContext().requests().getMessageLog().findIndexBefore(ageNanos))
        .toReply();
  }

  /** {@code RJ.MESSAGES READ key group history-id index prefix wake-id}. */
  private static Reply executeRead(ClientState client, Arguments arguments) {
    Topology topology = client.getContext().topology();
    int slot = HashSlots.computeSlot(arguments.getBytes(2));
    long groupId = arguments.getLong(3);
    if (groupId < 0
        || groupId >= topology.getGroupIdLimit()
        || arguments.getBytes(7).length > MAX_WAKE_ID_LENGTH) {
      throw Arguments.createSyntaxError();
    }
    GroupId group = new GroupId((int) groupId);
    if (!group.equals(topology.getOwnGroup())) {
      return topology.getLayout().isRemoved(group)
          ? GAP
          : client.getGroupRedirects().createOneTimeRedirect(slot, group);
    }
    CommittedState state = findServingState(client);
    if (state == null) {
      return redirectToLeader(client, slot);
    }
    if (!arguments.getText(4).equals(state.getHistory().id().toString())) {
      return GAP;
    }
    // Read first, so that the committed index covers the loss of a slot.
    List<ServedRange> ranges = listRanges(state);
    long committedIndex = state.getIndex().value();
    if (arguments.getLong(5) > committedIndex) {
      return NOT_READY;
    }
    MessageLog.Messages read =
        client
            .getContext()
            .requests()
            .getMessageLog()
            .readMessages(
                arguments.getLong(5),
                arguments.getBytes(6),
                client.getSession().getId(),
                client.createWaker(arguments.getBytes(7)));
    return read == null
        ? GAP
        : new MessageBatch(
                ranges, read.lastIndex(), read.lastIndex() >= committedIndex, read.messages())
            .toReply();
  }

  private static @Nullable CommittedState findServingState(ClientState client) {
    ActiveSession session = client.getContext().requests().getActiveSession();
    CommittedState state = client.getContext().requests().findLatestCommittedState();
    return session != null && state != null && state.findOwnership() != null ? state : null;
  }

  private static List<ServedRange> listRanges(CommittedState state) {
    return CommittedState.listServedRanges(state.findOwnership()).stream()
        .map(range ->
            new ServedRange(range.slots().first(), range.slots().last(), range.epoch().toLong()))
        .toList();
  }

  private static Reply redirectToLeader(ClientState client, int slot) {
    Topology topology = client.getContext().topology();
    LeaderHint leader = topology.findOwnLeader();
    return leader == null || leader.address().equals(topology.getSelf().address())
        ? NOT_READY
        : Redirections.createMoved(slot, leader.address());
  }
}
