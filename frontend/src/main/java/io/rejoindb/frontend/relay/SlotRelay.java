package io.rejoindb.frontend.relay;

import static java.util.Objects.requireNonNull;

import io.netty.channel.EventLoop;
import io.rejoindb.commands.spec.BlockingCall;
import io.rejoindb.commands.spec.CommandFlag;
import io.rejoindb.commands.spec.CommandSpec;
import io.rejoindb.commands.spec.CommandSpecs;
import io.rejoindb.commands.spec.Invocation;
import io.rejoindb.commands.syntax.CommandException;
import io.rejoindb.connection.backend.Connection;
import io.rejoindb.connection.backend.PendingReplies;
import io.rejoindb.connection.session.Credential;
import io.rejoindb.connection.session.Exchange;
import io.rejoindb.frontend.pipeline.RecordExchange;
import io.rejoindb.gateway.command.RequestPlanner;
import io.rejoindb.gateway.ordering.ClientRequest;
import io.rejoindb.gateway.ordering.Failures;
import io.rejoindb.gateway.ordering.Sequencer;
import io.rejoindb.gateway.session.LoopEngines;
import io.rejoindb.platform.memory.Reservation;
import io.rejoindb.pubsub.MessageHub;
import io.rejoindb.records.request.Request;
import io.rejoindb.records.request.RequestSequence;
import io.rejoindb.records.routing.GroupRelay;
import io.rejoindb.resp.Reply;
import io.rejoindb.transport.NettyTaskLoop;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Relays one connection's requests for the slots of other groups, with the gateway's {@link
 * Sequencer}. ioredis resends each redirected command by itself, so the rest of its pipeline would
 * pass that command if the slot arrived here. See journal/client-profiles.md.
 */
public final class SlotRelay implements GroupRelay<RecordExchange> {
  private final Connection connection;
  private final RequestSequence sequence;
  private final RelayEngines relayEngines;
  private final MessageHub messageHub;
  private final BooleanSupplier isEnabled;

  /** The relayed requests that are unanswered, by their sequence numbers. */
  private final NavigableMap<Long, RecordExchange> unanswered = new TreeMap<>();

  private final Map<Integer, Integer> unansweredCountsBySlot = new HashMap<>();

  /**
   * The slots that have got {@code MOVED}. {@code sequence} forgets that at the end of any
   * pipeline, but the rest of one from another replica may still be resent here, and must not be
   * relayed.
   */
  private final Set<Integer> redirectedSlots = new HashSet<>();

  /** Is null while no request is unanswered. Later ones depend on {@code sequence} alone. */
  private @Nullable Sequencer sequencer;

  public SlotRelay(
      Connection connection,
      RequestSequence sequence,
      RelayEngines relayEngines,
      MessageHub messageHub,
      BooleanSupplier isEnabled) {
    this.connection = connection;
    this.sequence = sequence;
    this.relayEngines = relayEngines;
    this.messageHub = messageHub;
    this.isEnabled = isEnabled;
  }

  @Override
  public Route selectRoute(RecordExchange exchange) {
    Request request = exchange.getRequest();
    if (!isEnabled.getAsBoolean() || request.listCommands().isEmpty()) {
      return Route.REDIRECT;
    }
    if (sequence.findUnreadRedirection(request.getKeySlot()) != null
        && !sequence.redirectsAllReads()) {
      return Route.REDIRECT;
    }
    if (exchange.isRedirectionDue() || planRequest(request) == null) {
      redirectedSlots.add(request.getKeySlot());
    }
    return isRedirected(request.getKeySlot()) ? Route.REDIRECT_SLOT : Route.RELAY;
  }

  /** Returns whether the requests for {@code slot} get {@code MOVED} instead of being relayed. */
  public boolean isRedirected(int slot) {
    return !redirectedSlots.isEmpty() && redirectedSlots.contains(slot);
  }

  /** Must be called when such a slot has returned, so that it is relayed after its next move. */
  public void endRedirection(int slot) {
    redirectedSlots.remove(slot);
  }

  @Override
  public void relayRequest(RecordExchange exchange) {
    Request request = exchange.getRequest();
    if (sequencer == null) {
      sequencer =
          new Sequencer(
              new NettyTaskLoop(getEventLoop()),
              new SequencerClient(),
              connection.getSession().getMemory().replies(),
              relayEngines.getSettings().sequencing());
    }
    unanswered.put(exchange.getSequenceNumber(), exchange);
    unansweredCountsBySlot.merge(request.getKeySlot(), 1, Integer::sum);
    request.startFlight();
    sequencer.addRequest(
        requireNonNull(planRequest(request)),
        getEngines().getUpstream(findCredential(), exchange.getVersion()),
        (reply, memory) -> completeRequest(exchange, reply, memory));
  }

  @Override
  public boolean isBehindRelayedRequest(RecordExchange exchange) {
    if (unanswered.isEmpty() || unanswered.firstKey() > exchange.getSequenceNumber()) {
      return false;
    }
    int slot = exchange.getRequest().getSlot();
    return slot == Request.NO_SLOT || unansweredCountsBySlot.containsKey(slot);
  }

  public boolean isIdle() {
    return unanswered.isEmpty();
  }

  /** Sends the requests of this pass, and delivers the replies that the connection accepts. */
  public void flush() {
    if (sequencer != null) {
      sequencer.advance();
    }
  }

  /** See {@link Sequencer#finishSentWrites}. */
  public boolean finishSentWrites() {
    return sequencer != null && sequencer.finishSentWrites();
  }

  /** See {@link Sequencer#cancelRequests}. */
  public void cancelRequests() {
    if (sequencer != null) {
      sequencer.cancelRequests();
    }
  }

  private void completeRequest(RecordExchange exchange, Reply reply, @Nullable Reservation memory) {
    Request request = exchange.getRequest();
    if (memory != null) {
      memory.transferTo(
          request.getReplyMemory().getResources().getReservation(), memory.getBytes());
    }
    unanswered.remove(exchange.getSequenceNumber());
    unansweredCountsBySlot.compute(request.getKeySlot(), (_, n) -> n == 1 ? null : n - 1);
    sequencer = unanswered.isEmpty() ? null : sequencer;
    boolean isRolledBack =
        reply instanceof Reply.SimpleError error && error.code().equals("ROLLEDBACK");
    if (isRolledBack) {
      // A direct client has no watermark, and no command with which to clear the engine's.
      getEngines().getEngine(findCredential(), exchange.getVersion()).clearWatermarks();
    }
    if (isRolledBack || Failures.isFailure(reply)) {
      request.completeWithError(reply);
    } else {
      request.completeWithReply(reply);
    }
  }

  /**
   * Returns null for a request that waits or watches in this process, or that a gateway refuses.
   */
  private @Nullable ClientRequest planRequest(Request request) {
    List<byte[][]> commands = request.listCommands();
    if (commands.isEmpty() || request.getKeySlot() == Request.NO_SLOT) {
      return null;
    }
    RequestPlanner planner = new RequestPlanner(null, getEngines().getRandom(), messageHub);
    try {
      if (commands.size() > 1) {
        List<Invocation> queued =
            request.listArguments().stream().map(SlotRelay::createInvocation).toList();
        queued.forEach(each -> RequestPlanner.checkQueueable(each.spec(), each.words()));
        return planner.planTransaction(queued);
      }
      byte[][] words = commands.getFirst();
      CommandSpec spec = createInvocation(words).spec();
      boolean mayBlock =
          spec.hasFlag(CommandFlag.BLOCKING)
              && BlockingCall.parse(spec, words).timeoutMillis() >= 0;
      return mayBlock ? null : planner.planCommand(spec, words);
    } catch (CommandException _) {
      return null;
    }
  }

  private static Invocation createInvocation(byte[][] words) {
    return new Invocation(requireNonNull(CommandSpecs.find(words[0])), words);
  }

  private @Nullable Credential findCredential() {
    return connection.getSession().findCredential();
  }

  private LoopEngines getEngines() {
    return relayEngines.getEngines(getEventLoop());
  }

  private EventLoop getEventLoop() {
    return connection.getLoop().getEventLoop();
  }

  private final class SequencerClient implements Sequencer.Client {
    /** Behind a request of this group, the replies stay within the sequencer's limit. */
    @Override
    public boolean canAcceptReply() {
      PendingReplies replies = connection.getReplies();
      replies.encodeReadyReplies(connection.getLoop());
      Exchange next = replies.findNextExchange();
      return !replies.isReplyStarted()
          && next != null
          && unanswered.containsKey(next.getSequenceNumber());
    }

    @Override
    public void onProgress() {
      connection.advance();
    }

    @Override
    public void onFailure(RuntimeException failure) {
      connection.fail(failure);
    }
  }
}
