package io.rejoindb.frontend;

import io.rejoindb.commands.spec.CommandSpec;
import io.rejoindb.commands.spec.CommandSpecs;
import io.rejoindb.commands.syntax.CommandException;
import io.rejoindb.config.AccessRole;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.records.command.FeedCommand;
import io.rejoindb.records.feed.FeedRequest;
import io.rejoindb.records.request.Request;
import io.rejoindb.records.request.RequestSequence;
import io.rejoindb.records.request.WatchSet;
import io.rejoindb.resp.Reply;
import io.rejoindb.topology.Topology;
import java.util.Arrays;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Checks one connection's commands, answers the local ones, and makes requests of the others. */
final class CommandInterpreter {
  private static final String WATCH = CommandSpecs.WATCH.getName();

  private static final Reply NO_AUTH = Reply.error("NOAUTH Authentication required.");

  private final ClientState client;
  private final Topology topology;
  private final BooleanSupplier hasUnfinishedRequests;
  private final ResendBarrier resendBarrier;

  // A connection tends to repeat its command, and comparing a name is cheaper than a lookup.
  private byte[] lastName = new byte[0];
  private @Nullable CommandSpec lastCommand;
  private int lastCommandIndex;

  CommandInterpreter(
      ClientState client, BooleanSupplier hasUnfinishedRequests, ResendBarrier resendBarrier) {
    this.resendBarrier = resendBarrier;
    this.hasUnfinishedRequests = hasUnfinishedRequests;
    this.client = client;
    this.topology = client.context.topology();
  }

  Exchange interpretCommand(byte[][] arguments) {
    CommandSpec command =
        Arrays.equals(arguments[0], lastName) ? lastCommand : CommandSpecs.find(arguments[0]);
    if (command != null && command.isSupported()) {
      lastName = arguments[0];
      if (!command.equals(lastCommand)) {
        lastCommand = command;
        lastCommandIndex = CommandStatistics.getCommandIndex(command.getName());
      }
      Exchange exchange =
          command.equals(CommandSpecs.WATCH)
              ? interpretWatch(arguments)
              : interpretDataCommand(command.resolveVariant(client.role), arguments);
      return exchange.setCommandIndex(lastCommandIndex);
    }
    LocalArguments words = new LocalArguments(arguments);
    LocalCommand localCommand = LocalCommandTable.find(words);
    if (localCommand != null) {
      return interpretLocalCommand(localCommand, words)
          .setCommandIndex(CommandStatistics.getCommandIndex(localCommand.name()));
    }
    return command != null ? interpretDataCommand(command, arguments) : rejectUnknown(words);
  }

  /** Returns the memory that the command with {@code arguments} may take once it is interpreted. */
  static long computeSize(byte[][] arguments) {
    boolean isWatch =
        arguments[0].length == WATCH.length()
            && new LocalArguments(arguments).getKeyword(0).equals(WATCH);
    long watchSetBytes = isWatch ? (long) WatchSet.KEY_OVERHEAD_BYTES * arguments.length : 0;
    return Request.computeSize(arguments) + Math.min(watchSetBytes, WatchSet.MAX_SIZE_BYTES);
  }

  /** Answers a command that was not decoded, which aborts a transaction and stops later writes. */
  Exchange refuseCommand(Reply error) {
    client.transaction.markFailed();
    return Exchange.ofRefusal(error);
  }

  /** Answers a command with {@code error}, which also aborts an open transaction. */
  private Exchange rejectCommand(Reply error) {
    client.transaction.markFailed();
    return Exchange.ofReply(error);
  }

  private Exchange rejectWrite(Reply error) {
    return RequestSequence.isNotApplied(error) ? refuseCommand(error) : rejectCommand(error);
  }

  private Exchange rejectUnknown(LocalArguments words) {
    String name = words.getKeyword(0);
    // A web page can make a browser send HTTP to a loopback port. Its body must not be executed.
    client.isQuitting |= name.equals("post") || name.equals("host:");
    if (!LocalCommandTable.isContainer(name)) {
      return rejectCommand(Errors.createUnknownCommand(words.values()));
    }
    return rejectCommand(
        words.getCount() == 1
            ? Errors.createWrongArity(name)
            : Errors.createUnknownSubcommand(words.values()));
  }

  private Exchange interpretLocalCommand(LocalCommand command, LocalArguments words) {
    if (!command.acceptsWordCount(words.getCount())) {
      return rejectCommand(Errors.createWrongArity(command.name()));
    }
    if (client.role == null && command.needsAuthentication()) {
      return rejectCommand(NO_AUTH);
    }
    if (!client.transaction.isOpen()) {
      return command.handler().execute(client, words);
    }
    return switch (command.kind()) {
      case TRANSACTION_CONTROL, ALWAYS -> command.handler().execute(client, words);
      case NO_TRANSACTION, HANDSHAKE -> rejectWithinTransaction(command.name());
      case ORDINARY -> queueLocalCommand(command, words);
    };
  }

  /**
   * The command runs when the replies are merged, after later commands. So {@code UNWATCH} must not
   * affect those, and their {@code AUTH} or {@code RESET} must not change its role.
   */
  private Exchange queueLocalCommand(LocalCommand command, LocalArguments words) {
    AccessRole queuedRole = client.role;
    Supplier<Reply> action =
        () -> {
          AccessRole currentRole = client.role;
          client.role = queuedRole;
          try {
            return command.handler().executeInTransaction(client, words);
          } finally {
            client.role = currentRole;
          }
        };
    return client.transaction.queueAction(
        command.name().equals("unwatch") ? () -> Reply.OK : action,
        Request.computeSize(words.values()));
  }

  private Exchange interpretDataCommand(CommandSpec command, byte[][] arguments) {
    Reply error = findAccessError(command);
    error = error != null ? error : command.validate(arguments);
    if (error != null) {
      return rejectCommand(error);
    }
    Reply delayError = command.isWrite() ? client.deliveryDelay.findError() : null;
    if (delayError != null) {
      // A suspend or the drift of a clock adds to the delay of every later write.
      client.isQuitting = true;
      return refuseCommand(delayError);
    }
    int slot = command.computeSlot(arguments);
    Reply groupError = client.defaultConnection.checkCommand(slot);
    if (groupError != null) {
      return rejectCommand(groupError);
    }
    if (command.equals(CommandSpecs.CHANGES)) {
      return interpretFeedCommand(arguments, slot);
    }
    int requiredSlot =
        slot == Request.NO_SLOT ? JedisScans.findRequiredSlot(client, command, arguments) : slot;
    error = findRoutingError(requiredSlot, command.isWrite() || client.transaction.isOpen());
    if (error != null) {
      Exchange queued =
          RequestSequence.isRedirection(error)
              ? client.transaction.tryQueueRedirectedCommand()
              : null;
      if (queued != null) {
        return queued;
      }
      return command.isWrite() ? rejectWrite(error) : rejectCommand(error);
    }
    Request request = Request.of(command, arguments, slot).requireSlot(requiredSlot);
    return client.transaction.isOpen()
        ? client.transaction.queueRequest(request)
        : Exchange.ofRequest(request);
  }

  /** A cursor stays with its group, also if the slot of the command's key has moved. */
  private Exchange interpretFeedCommand(byte[][] arguments, int slot) {
    if (client.transaction.isOpen()) {
      return rejectWithinTransaction(CommandSpecs.CHANGES.getName());
    }
    try {
      FeedRequest request =
          FeedCommand.parseRequest(arguments, topology.getOwnGroup(), client.acceptsFeedProgress);
      if (!request.group().equals(topology.getOwnGroup())
          && topology.getLayout().isRemoved(request.group())) {
        return rejectCommand(
            Reply.error(
                "CURSORINVALID the cursor is from group "
                    + request.group()
                    + ", which was removed"));
      }
      Reply error =
          request.group().equals(topology.getOwnGroup())
              ? findRoutingError(request.cursor() == null ? slot : Request.NO_SLOT, false)
              : GroupRedirects.createOneTimeRedirect(client, slot, request.group());
      return error != null
          ? rejectCommand(error)
          : Exchange.ofRequest(Request.ofFeed(request, arguments, slot));
    } catch (CommandException invalid) {
      return rejectCommand(invalid.toReply());
    }
  }

  private Exchange interpretWatch(byte[][] arguments) {
    if (arguments.length < 2) {
      return rejectCommand(Errors.createWrongArity(WATCH));
    }
    if (client.role == null) {
      return rejectCommand(NO_AUTH);
    }
    if (client.transaction.isOpen()) {
      return rejectWithinTransaction(WATCH);
    }
    int slot = CommandSpecs.WATCH.computeSlot(arguments);
    Reply error = findRoutingError(slot, true);
    if (error != null) {
      client.transaction.markWatchRejected();
      return rejectWrite(error);
    }
    return Exchange.ofRequest(client.transaction.watchKeys(arguments, slot));
  }

  private Exchange rejectWithinTransaction(String name) {
    return rejectCommand(
        Reply.error("ERR Command '" + name + "' not allowed inside a transaction"));
  }

  private @Nullable Reply findAccessError(CommandSpec command) {
    AccessRole role = client.role;
    if (role == null) {
      return NO_AUTH;
    }
    return role.includes(command.getRequiredRole())
        ? null
        : Errors.createNoPermission(role, command.getName());
  }

  private @Nullable Reply findRoutingError(int slot, boolean isWrite) {
    if (slot == CommandSpec.CROSS_SLOT) {
      return Errors.CROSS_SLOT;
    }
    Reply sessionError = client.sessionCheck.findError();
    if (sessionError != null) {
      return sessionError;
    }
    if (slot == Request.NO_SLOT
        || topology.acceptsSlot(slot)
        || client.selfRedirects.hasPendingResend(slot)
        || (resendBarrier.isActive() && topology.hasOwnedSlot(slot))) {
      return null;
    }
    // Only the router knows whether an earlier write to a slot that has just left was refused.
    if (isWrite
        && topology.hasOwnedSlot(slot)
        && !client.sequence.hasIndependentWrites()
        && (hasUnfinishedRequests.getAsBoolean() || client.sequence.hasOpenRefusal())) {
      return null;
    }
    GroupId owner = topology.getSlotMap().getOwner(slot);
    if (isWrite) {
      client.sequence.addSlotRedirection(
          slot, each -> GroupRedirects.redirectFromLeader(client, each, owner));
    }
    Reply redirection = GroupRedirects.createRedirect(client, slot, owner);
    if (client.transaction.isOpen()) {
      return redirection;
    }
    return client.transaction.replaceWatchedRedirection(slot, redirection);
  }
}
