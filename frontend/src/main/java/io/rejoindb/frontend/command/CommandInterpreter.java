package io.rejoindb.frontend.command;

import io.rejoindb.commands.spec.BlockingCall;
import io.rejoindb.commands.spec.CommandFlag;
import io.rejoindb.commands.spec.CommandSpec;
import io.rejoindb.commands.spec.CommandSpecs;
import io.rejoindb.commands.spec.Invocation;
import io.rejoindb.commands.syntax.Arguments;
import io.rejoindb.commands.syntax.CommandException;
import io.rejoindb.commands.syntax.CommandSizes;
import io.rejoindb.config.AccessRole;
import io.rejoindb.connection.backend.Connection;
import io.rejoindb.connection.command.Errors;
import io.rejoindb.connection.command.LocalInterpreter;
import io.rejoindb.connection.library.ClientProfile;
import io.rejoindb.connection.metrics.CommandId;
import io.rejoindb.connection.session.Exchange;
import io.rejoindb.connection.session.Transaction;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.frontend.library.JedisScans;
import io.rejoindb.frontend.pipeline.RecordExchange;
import io.rejoindb.frontend.relay.RelayedCommand;
import io.rejoindb.frontend.state.ClientState;
import io.rejoindb.records.command.FeedCommand;
import io.rejoindb.records.feed.FeedRequest;
import io.rejoindb.records.request.Request;
import io.rejoindb.records.request.RequestSequence;
import io.rejoindb.records.request.WatchSet;
import io.rejoindb.resp.Reply;
import io.rejoindb.topology.Topology;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Checks one connection's commands, answers the local ones, and makes requests of the others. */
public final class CommandInterpreter {
  private static final String WATCH = CommandSpecs.WATCH.getName();
  private static final long MAX_RELAYED_BLOCK_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private final Connection connection;
  private final ClientState client;
  private final LocalInterpreter<ClientState> local;
  private final WaitInterpreter waits;
  private final Topology topology;
  private final BooleanSupplier hasUnfinishedRequests;

  public CommandInterpreter(
      Connection connection, ClientState client, BooleanSupplier hasUnfinishedRequests) {
    this.connection = connection;
    this.hasUnfinishedRequests = hasUnfinishedRequests;
    this.client = client;
    local = new LocalInterpreter<>(ReplicaCommands.TABLE, client);
    waits = new WaitInterpreter(connection, client.getContext().requests().getWaitQueues());
    this.topology = client.getContext().topology();
  }

  public Exchange interpretCommand(byte[][] arguments) {
    Exchange subscribedExchange = client.getSubscriber().tryInterpretCommand(arguments);
    if (subscribedExchange != null) {
      return subscribedExchange;
    }
    CommandSpec command = CommandSpecs.find(arguments[0]);
    if (command != null && command.isSupported()) {
      Exchange exchange =
          command.equals(CommandSpecs.WATCH)
              ? interpretWatch(arguments)
              : interpretDataCommand(
                  command.resolveVariant(client.getSession().findRole()), arguments);
      return exchange.setCommand(CommandId.ofSpec(command));
    }
    Exchange localExchange = local.tryInterpretCommand(arguments);
    if (localExchange != null) {
      return localExchange;
    }
    return command != null
        ? interpretDataCommand(command, arguments)
        : local.rejectUnknownCommand(arguments);
  }

  /** Returns the memory that the command with {@code arguments} may take once it is interpreted. */
  public static long computeSize(byte[][] arguments) {
    boolean isWatch = Arguments.equalsIgnoreCase(arguments[0], WATCH);
    long watchSetBytes = isWatch ? (long) WatchSet.KEY_OVERHEAD_BYTES * arguments.length : 0;
    return CommandSizes.estimateHeapBytes(arguments)
        + Math.min(watchSetBytes, WatchSet.MAX_SIZE_BYTES);
  }

  private Exchange rejectWrite(Reply error) {
    return RequestSequence.isNotApplied(error)
        ? local.refuseCommand(error)
        : local.rejectCommand(error);
  }

  private Exchange interpretDataCommand(CommandSpec command, byte[][] arguments) {
    Reply error = local.findAccessError(command.getRequiredRole(), command.getName());
    error = error != null ? error : command.validate(arguments);
    if (error != null) {
      return local.rejectCommand(error);
    }
    Reply delayError = command.isWrite() ? client.getDeliveryDelay().findError() : null;
    if (delayError != null) {
      // A suspend or the drift of a clock adds to the delay of every later write.
      client.getSession().quit();
      return local.refuseCommand(delayError);
    }
    int slot = command.computeSlot(arguments);
    Reply groupError = client.getLettuceReroutes().checkCommand(client.getProfile(), command, slot);
    if (groupError != null) {
      return local.rejectCommand(groupError);
    }
    if (command.equals(CommandSpecs.CHANGES)) {
      return interpretFeedCommand(arguments, slot);
    }
    int requiredSlot =
        slot == Request.NO_SLOT && !client.getTransaction().isOpen()
            ? JedisScans.findRequiredSlot(client.getProfile(), topology, command, arguments)
            : slot;
    error = findRequestError(requiredSlot, command.isWrite() || client.getTransaction().isOpen());
    if (error != null) {
      if (RequestSequence.isRedirection(error)
          && client.getTransaction().isOpen()
          && client.getWatches().isStarted()) {
        client.getWatches().markCommandRedirected();
        return Exchange.ofReply(Transaction.QUEUED);
      }
      return command.isWrite() ? rejectWrite(error) : local.rejectCommand(error);
    }
    if (command.equals(CommandSpecs.WAIT)) {
      return interpretWait(arguments, slot);
    }
    if (command.equals(CommandSpecs.SCAN) && isKeylessCommandRelayed(requiredSlot)) {
      return relayRead(arguments, topology.getOwnGroup(), 0);
    }
    Request request = Request.of(command, arguments, slot).requireSlot(requiredSlot);
    if (client.getTransaction().isOpen()) {
      return client
          .getTransaction()
          .queueCommand(request, request.getSizeBytes(), new Invocation(command, arguments));
    }
    if (command.hasFlag(CommandFlag.PUBLISHES)) {
      UnaryOperator<Reply> mapper =
          client.getContext().messageHub().createPublishMapper(command, arguments);
      Exchange.ReplyMapper replyMapper = (reply, _) -> mapper.apply(reply);
      return isKeylessCommandRelayed(requiredSlot)
              && client.getSequence().findUnreadRefusal(Request.NO_SLOT) == null
          ? RelayedCommand.startPublish(
              connection, client.getContext().relayEngines(), arguments, replyMapper)
          : new RecordExchange(request, replyMapper);
    }
    RecordExchange exchange = new RecordExchange(request);
    var replyCheck =
        client.getLettuceReroutes().checkKeysCommand(client.getProfile(), command, arguments);
    if (replyCheck != null) {
      exchange.setReplyCheck(replyCheck);
      var _ = replyCheck.thenRun(() -> connection.execute(connection::advance));
    }
    // A router waits with RJ.WAIT, since its other requests share the connection.
    return command.hasFlag(CommandFlag.BLOCKING) && !client.isRouter()
        ? waits.startBlocking(command, arguments, exchange)
        : exchange;
  }

  /**
   * Jedis follows no redirection of a command without a key. Only {@code SCAN} and {@code PUBLISH}
   * can be relayed: it may send the others to two members of a group, and add their replies.
   */
  private boolean isKeylessCommandRelayed(int requiredSlot) {
    return client.getProfile() == ClientProfile.JEDIS
        && requiredSlot == Request.NO_SLOT
        && !client.isPrimary()
        && canRelayCommand();
  }

  /** Some libraries follow {@code ASK} only to a node of their slot map. */
  private boolean isFeedRelayed(GroupId group) {
    return !group.equals(topology.getOwnGroup())
        && topology.listGroups().contains(group)
        && topology.getSlotMap().getRanges(group).isEmpty()
        && !client.getGroupRedirects().namesGroups()
        && !client.acceptsFeedProgress()
        && client.getContext().replica().acceptsGateways()
        && canRelayCommand();
  }

  private boolean canRelayCommand() {
    return client.getContext().replica().hasRelayEngines()
        && !client.getTransaction().isOpen()
        && !client.getSequence().isRedirectionOpen()
        && !client.getSequence().hasOpenRefusal()
        && connection.getReplies().getQueuedCount() == 0;
  }

  private Exchange relayRead(byte[][] arguments, GroupId group, long delayNanos) {
    return RelayedCommand.startRead(
        connection, client.getContext().relayEngines(), arguments, group, delayNanos);
  }

  /** A waiter can delay others, so it needs the role of its command. */
  private Exchange interpretWait(byte[][] arguments, int slot) {
    if (client.getTransaction().isOpen()) {
      return local.rejectWithinTransaction(CommandSpecs.WAIT.getName());
    }
    try {
      BlockingCall call = BlockingCall.parseWait(arguments);
      Reply error =
          call == null
              ? null
              : local.findAccessError(call.spec().getRequiredRole(), call.spec().getName());
      return error != null
          ? local.rejectCommand(error)
          : waits.interpretWait(arguments, slot, call, client.acceptsKeyIndexes());
    } catch (CommandException invalid) {
      return local.rejectCommand(invalid.toReply());
    }
  }

  /** A cursor stays with its group, also if the slot of the command's key has moved. */
  private Exchange interpretFeedCommand(byte[][] arguments, int slot) {
    if (client.getTransaction().isOpen()) {
      return local.rejectWithinTransaction(CommandSpecs.CHANGES.getName());
    }
    try {
      FeedRequest request =
          FeedCommand.parseRequest(arguments, topology.getOwnGroup(), client.acceptsFeedProgress());
      if (!request.group().equals(topology.getOwnGroup())
          && topology.getLayout().isRemoved(request.group())) {
        return local.rejectCommand(
            Reply.error(
                "CURSORINVALID the cursor is from group "
                    + request.group()
                    + ", which was removed"));
      }
      if (isFeedRelayed(request.group())) {
        // A wait at the leader would delay the other calls of the shared connection.
        return relayRead(
            FeedCommand.disableBlocking(arguments),
            request.group(),
            Math.min(request.blockNanos(), MAX_RELAYED_BLOCK_NANOS));
      }
      Reply error =
          request.group().equals(topology.getOwnGroup())
              ? findRoutingError(request.cursor() == null ? slot : Request.NO_SLOT, false)
              : client.getGroupRedirects().createOneTimeRedirect(slot, request.group());
      return error != null
          ? local.rejectCommand(error)
          : new RecordExchange(Request.ofFeed(request, arguments, slot));
    } catch (CommandException invalid) {
      return local.rejectCommand(invalid.toReply());
    }
  }

  private Exchange interpretWatch(byte[][] arguments) {
    if (arguments.length < 2) {
      return local.rejectCommand(Errors.createWrongArity(WATCH));
    }
    Reply accessError = local.findAccessError(AccessRole.READ_ONLY, WATCH);
    if (accessError != null) {
      return local.rejectCommand(accessError);
    }
    if (client.getTransaction().isOpen()) {
      return local.rejectWithinTransaction(WATCH);
    }
    client.startCall();
    int slot = CommandSpecs.WATCH.computeSlot(arguments);
    Reply error = findRequestError(slot, true);
    if (error != null) {
      client.getWatches().markWatchRejected();
      return rejectWrite(error);
    }
    return new RecordExchange(client.getWatches().watchKeys(arguments, slot));
  }

  /** All requests of a relayed connection pass its router, which keeps those of a slot in order. */
  private @Nullable Reply findRequestError(int slot, boolean isWrite) {
    boolean isForRouter = slot != CommandSpec.CROSS_SLOT && client.isRelayed();
    return findRoutingError(isForRouter ? Request.NO_SLOT : slot, isWrite);
  }

  private @Nullable Reply findRoutingError(int slot, boolean isWrite) {
    if (slot == CommandSpec.CROSS_SLOT) {
      return Errors.CROSS_SLOT;
    }
    Reply sessionError = client.getSessionCheck().findError();
    if (sessionError != null) {
      return sessionError;
    }
    if (slot == Request.NO_SLOT || topology.acceptsSlot(slot)) {
      return null;
    }
    // Only the router knows whether an earlier write to a slot that has just left was refused.
    if (isWrite
        && topology.hasOwnedSlot(slot)
        && !client.getSequence().hasIndependentWrites()
        && (hasUnfinishedRequests.getAsBoolean() || client.getSequence().hasOpenRefusal())) {
      return null;
    }
    GroupId owner = topology.getSlotMap().getOwner(slot);
    if (isWrite) {
      client
          .getSequence()
          .addSlotRedirection(
              slot, each -> client.getGroupRedirects().redirectFromLeader(each, owner));
    }
    Reply redirection = client.getGroupRedirects().createRedirect(slot, owner);
    if (client.getTransaction().isOpen()) {
      return redirection;
    }
    return client.getWatches().replaceWatchedRedirection(slot, redirection);
  }
}
