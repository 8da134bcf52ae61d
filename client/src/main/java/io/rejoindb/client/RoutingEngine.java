package io.rejoindb.client;

import io.rejoindb.resp.HashSlots;
import io.rejoindb.resp.Reply;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.IntSupplier;

/**
 * The routing and retry logic of {@link RejoinClient}, for a proxy that has its own event loops. It
 * is confined to its host's loop, so a call passes no other thread. It refuses no call for load:
 * the caller bounds the calls in flight.
 *
 * <p>Concurrent calls take effect in any order. A write takes effect at most once, and exactly once
 * if its reply is neither {@code NOTAPPLIED} nor {@code UNKNOWNOUTCOME}.
 */
public final class RoutingEngine {
  /** The result of {@link #findGroupHint} before the first slot map. */
  public static final int UNKNOWN_GROUP = -1;

  private final IoContext context;
  private final CallTracker tracker;
  private final long timeoutNanos;
  private boolean isClosed;

  RoutingEngine(IoContext context) {
    this.context = context;
    timeoutNanos = context.settings().timeout().toNanos();
    LongAdder unansweredCount = new LongAdder();
    int capacity = context.settings().maxQueuedCalls();
    tracker =
        new CallTracker(
            context,
            () -> new LoadShedder(capacity, false, unansweredCount, context.getNanos()),
            () -> {});
  }

  /**
   * Sends {@code words} to the leader of the group that owns {@code slot}, and retries until the
   * timeout. A write is enclosed in {@code RJ.ONCE}, unless it is one; {@code RJ.FLUSH} gets the
   * token as a further argument. The calls of one pass of the event loop share their system calls.
   *
   * @param words a command whose keys are all in {@code slot}; must not be modified afterwards
   * @param listener gets the server's reply, which may be an error, or else {@code NOTAPPLIED} or
   *     {@code UNKNOWNOUTCOME} with the cause. It is never called from within this method. It may
   *     be a {@link ReservingListener}.
   */
  public CallHandle submit(byte[][] words, int slot, boolean isWrite, Consumer<Reply> listener) {
    return startCall(Command.createRouted(words, slot, isWrite), listener);
  }

  /** Like {@link #submit}, on a connection where a slow call or its reply delays no small call. */
  public CallHandle submitLarge(
      byte[][] words, int slot, boolean isWrite, Consumer<Reply> listener) {
    return startCall(Command.createRouted(words, slot, isWrite).withLargeReply(), listener);
  }

  /** Like {@link #submit}, for a read that goes to {@code groupId} whoever owns {@code slot}. */
  public void submitToGroup(byte[][] words, int slot, int groupId, Consumer<Reply> listener) {
    EngineHost host = context.host();
    EngineCall handle =
        new EngineCall(
            Command.createRouted(words, slot, false),
            listener,
            host.getNanos(),
            host.getWallClockMillis());
    handle.call.groupId = groupId;
    startCall(handle);
  }

  private CallHandle startCall(Command<Reply> command, Consumer<Reply> listener) {
    EngineHost host = context.host();
    return startCall(new EngineCall(command, listener, host.getNanos(), host.getWallClockMillis()));
  }

  private CallHandle startCall(EngineCall handle) {
    handle.call.isSlow = handle.call.command.isLarge();
    if (isClosed) {
      context.host().getEventLoop().execute(() -> handle.call.fail(CallQueue.CLOSED_REASON, null));
    } else {
      tracker.addCall(handle.call);
      tracker.startCall(handle.call);
    }
    return handle;
  }

  /**
   * Returns a new id for {@code RJ.WAIT} on {@code slot}. Until {@link #removeWaiter}, {@code
   * onWake} runs whenever that command should be repeated. It must not call this engine.
   */
  public String addWaiter(int slot, Runnable onWake) {
    return addWaiter(() -> findGroupHint(slot), onWake);
  }

  /** Like {@link #addWaiter(int, Runnable)}, for a command of {@link #submitToGroup}. */
  public String addGroupWaiter(int groupId, Runnable onWake) {
    return addWaiter(() -> groupId, onWake);
  }

  private String addWaiter(IntSupplier groupHint, Runnable onWake) {
    String id = context.host().createUniqueId().toString();
    context.wakeListeners().addListener(id, groupHint, onWake);
    return id;
  }

  public void removeWaiter(String id) {
    context.wakeListeners().removeListener(id);
  }

  /** Returns the presumed owner of {@code slot}, or {@link #UNKNOWN_GROUP}. */
  public int findGroupHint(int slot) {
    Objects.checkIndex(slot, HashSlots.SLOT_COUNT);
    return tracker.hasTopology() ? tracker.getRouter(slot).getGroupId() : UNKNOWN_GROUP;
  }

  /**
   * Returns whether the presumed owner of {@code slot} has answered no pending call for a second,
   * in which none of its members has named the connected leader.
   */
  public boolean isGroupStalled(int slot) {
    return tracker.hasTopology() && tracker.getRouter(slot).isStalled();
  }

  /** Starts to load the slot map, unless a load has started recently. Calls do so as needed. */
  public void requestTopology() {
    if (!isClosed) {
      tracker.requestTopology();
    }
  }

  /** Forgets what the engines of this one's factory have seen, which ends {@code ROLLEDBACK}. */
  public void clearWatermarks() {
    context.identity().clearWatermarks();
  }

  /** Fails all incomplete calls and later ones, and closes the connections. */
  public void close() {
    isClosed = true;
    tracker.close();
  }

  /** Reports each result of a call as a reply. */
  private final class EngineCall implements CallHandle, Callback<Reply> {
    final Call<Reply> call;
    private final Command<Reply> command;
    private final Consumer<Reply> listener;

    // When the first of the calls that share the token has started.
    private final long firstNanos;
    private final long firstMillis;

    private boolean isCancelled;

    EngineCall(
        Command<Reply> command, Consumer<Reply> listener, long firstNanos, long firstMillis) {
      this.command = command;
      this.listener = listener;
      this.firstNanos = firstNanos;
      this.firstMillis = firstMillis;
      long nowNanos = context.host().getNanos();
      long nowMillis = context.host().getWallClockMillis();
      long elapsedNanos =
          Math.max(nowNanos - firstNanos, TimeUnit.MILLISECONDS.toNanos(nowMillis - firstMillis));
      long remainingNanos = Math.max(0, ClientSettings.MAX_TIMEOUT.toNanos() - elapsedNanos);
      call = new Call<>(command, this, Math.min(timeoutNanos, remainingNanos), nowNanos, nowMillis);
      call.reservingListener = listener instanceof ReservingListener reserving ? reserving : null;
    }

    @Override
    public CallHandle repeat(Consumer<Reply> nextListener) {
      EngineCall next = new EngineCall(command, nextListener, firstNanos, firstMillis);
      next.call.inheritToken(call);
      return startCall(next);
    }

    @Override
    public boolean cancel() {
      isCancelled = true;
      call.fail("was cancelled", null);
      tracker.countCancellation();
      return call.mayBeApplied();
    }

    @Override
    public void onSuccess(Reply result) {
      listener.accept(result);
    }

    @Override
    public void onFailure(RejoinException failure) {
      if (!isCancelled) {
        listener.accept(Reply.error(getErrorPrefix(failure) + failure.getMessage()));
      }
    }
  }

  private static String getErrorPrefix(RejoinException failure) {
    if (failure instanceof ErrorReplyException) {
      return "";
    }
    if (failure instanceof TokenReusedException) {
      return "TOKENREUSED ";
    }
    return failure instanceof NotAppliedException ? "NOTAPPLIED " : "UNKNOWNOUTCOME ";
  }
}
