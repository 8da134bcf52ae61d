package io.rejoindb.frontend.command;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.Objects.requireNonNull;

import io.rejoindb.commands.channel.MessageBatch;
import io.rejoindb.commands.channel.MessageStart;
import io.rejoindb.commands.spec.CommandSpecs;
import io.rejoindb.commands.syntax.Arguments;
import io.rejoindb.commands.syntax.CommandException;
import io.rejoindb.config.SlotOwnership;
import io.rejoindb.connection.command.LocalCommand;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.LeaderHint;
import io.rejoindb.frontend.cluster.Redirections;
import io.rejoindb.frontend.pipeline.RecordExchange;
import io.rejoindb.frontend.state.ClientState;
import io.rejoindb.records.channel.MessageLog;
import io.rejoindb.records.execution.ActiveSession;
import io.rejoindb.records.execution.session.CommittedState;
import io.rejoindb.records.request.Request;
import io.rejoindb.resp.HashSlots;
import io.rejoindb.resp.Reply;
import io.rejoindb.topology.Topology;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.TimeUnit;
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
  private static final byte[][] PROBE = {"DBSIZE".getBytes(US_ASCII)};
  private static final int MAX_WAKE_ID_LENGTH = 64;

  private MessageCommands() {}

  /** Answers at the leader of the group that the command names. */
  private interface Handler {
    Reply execute(ClientState client, CommittedState state, Arguments arguments);
  }

  static List<LocalCommand<ClientState>> createCommands() {
    return List.of(
        createCommand("start", 5, MessageCommands::executeStart),
        createCommand("read", 8, MessageCommands::executeRead));
  }

  private static LocalCommand<ClientState> createCommand(String name, int arity, Handler handler) {
    return new LocalCommand<>(
        "rj.messages|" + name,
        arity,
        LocalCommand.Kind.NO_TRANSACTION,
        (client, words) -> {
          client.markReadingMessages();
          Arguments arguments = new Arguments("rj.messages", words.values());
          if (client.getSessionCheck().hasPassed() || findServingState(client) == null) {
            return new RepeatableRead(
                client.getConnection(), () -> executeCommand(client, arguments, handler));
          }
          // Only a request has the reader's watermark checked, which shows a rollback.
          return new RecordExchange(
              Request.of(requireNonNull(CommandSpecs.find(PROBE[0])), PROBE, Request.NO_SLOT),
              (reply, _) ->
                  reply instanceof Reply.SimpleError
                      ? reply
                      : executeCommand(client, arguments, handler));
        });
  }

  private static Reply executeCommand(ClientState client, Arguments arguments, Handler handler) {
    try {
      return routeCommand(client, arguments, handler);
    } catch (CommandException failure) {
      return failure.toReply();
    }
  }

  /** A negative group stands for the owner of the key. */
  private static Reply routeCommand(ClientState client, Arguments arguments, Handler handler) {
    Topology topology = client.getContext().topology();
    int slot = HashSlots.computeSlot(arguments.getBytes(2));
    long groupId = arguments.getLong(3);
    if (groupId >= Math.max(topology.getGroupIdLimit(), topology.getLayout().getGroupIdLimit())) {
      return NOT_READY;
    }
    GroupId group =
        groupId >= 0
            ? new GroupId((int) groupId)
            : topology.acceptsSlot(slot)
                ? topology.getOwnGroup()
                : topology.getSlotMap().getOwner(slot);
    if (!group.equals(topology.getOwnGroup())) {
      return groupId >= 0 && topology.getLayout().isRemoved(group)
          ? Reply.error(MessageBatch.REMOVED_CODE + " group " + group + " was removed")
          : client.getGroupRedirects().createRedirect(slot, group);
    }
    CommittedState state = findServingState(client);
    return state == null
        ? redirectToLeader(client, slot)
        : handler.execute(client, state, arguments);
  }

  /** {@code RJ.MESSAGES START key group age-milliseconds}. */
  private static Reply executeStart(ClientState client, CommittedState state, Arguments arguments) {
    long ageNanos = TimeUnit.MILLISECONDS.toNanos(arguments.getLong(4));
    // Read first. It can be one entry ahead of the ownership, and such an entry has no message.
    long committedIndex = state.getIndex().value();
    SlotOwnership ownership = requireNonNull(state.findOwnership());
    MessageLog log = client.getContext().requests().getMessageLog();
    return new MessageStart(
            client.getContext().topology().getOwnGroup().value(),
            state.getHistory().id().toString(),
            listServedSlots(ownership),
            log.extendIndex(committedIndex, ownership),
            log.findIndexBefore(ageNanos),
            log.listClaims(ownership, CommittedState.listServedRanges(ownership)))
        .toReply();
  }

  /** {@code RJ.MESSAGES READ key group history-id index prefix wake-id}. */
  private static Reply executeRead(ClientState client, CommittedState state, Arguments arguments) {
    if (arguments.getBytes(7).length > MAX_WAKE_ID_LENGTH) {
      throw Arguments.createSyntaxError();
    }
    if (!arguments.getText(4).equals(state.getHistory().id().toString())) {
      return GAP;
    }
    // Read first, so that the committed index covers the loss of a slot.
    BitSet servedSlots = listServedSlots(state.findOwnership());
    long committedIndex = state.getIndex().value();
    MessageLog log = client.getContext().requests().getMessageLog();
    if (arguments.getLong(5) > Math.max(committedIndex, log.getAppliedIndex())) {
      return NOT_READY;
    }
    MessageLog.Messages read =
        log.readMessages(
            arguments.getLong(5),
            arguments.getBytes(6),
            client.getSession().getId(),
            client.createWaker(arguments.getBytes(7)));
    return read == null
        ? GAP
        : new MessageBatch(
                servedSlots,
                read.lastIndex(),
                read.lastIndex() >= committedIndex,
                read.handoffs(),
                read.messages())
            .toReply();
  }

  private static @Nullable CommittedState findServingState(ClientState client) {
    ActiveSession session = client.getContext().requests().getActiveSession();
    CommittedState state = client.getContext().requests().findLatestCommittedState();
    return session != null && state != null && state.findOwnership() != null ? state : null;
  }

  private static BitSet listServedSlots(@Nullable SlotOwnership ownership) {
    BitSet slots = new BitSet();
    CommittedState.listServedRanges(ownership)
        .forEach(range -> slots.set(range.slots().first(), range.slots().last() + 1));
    return slots;
  }

  private static Reply redirectToLeader(ClientState client, int slot) {
    Topology topology = client.getContext().topology();
    LeaderHint leader = topology.findOwnLeader();
    return leader == null || leader.address().equals(topology.getSelf().address())
        ? NOT_READY
        : Redirections.createMoved(slot, leader.address());
  }
}
