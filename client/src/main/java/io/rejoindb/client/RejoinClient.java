package io.rejoindb.client;

import io.netty.channel.EventLoop;
import io.rejoindb.resp.CommandTraits;
import io.rejoindb.resp.Reply;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A thread-safe client of one cluster. It sends each command to the leader of the key's group, and
 * retries until the call's timeout. Writes carry an idempotency token, so a retry never applies one
 * twice.
 *
 * <p>Concurrent calls are pipelined, and may take effect in any order. To order two commands, wait
 * for the first, or put both in a {@link Transaction}.
 */
public final class RejoinClient implements AutoCloseable {
  private final ClientSettings settings;
  private final ClusterIdentity identity;
  private final IoResources resources;
  private final int ioThreadCount;

  /**
   * {@code ioThreadCount} dispatchers for small calls, then as many for large ones. Allocating and
   * copying a large value takes milliseconds, for which its thread serves no other call.
   */
  private final List<Dispatcher> dispatchers;

  /** For small calls, and for large ones. */
  private final List<DispatcherSelector> selectors;

  /** A feed has its own connections, on which its requests may block. */
  private final Set<Dispatcher> feedDispatchers = ConcurrentHashMap.newKeySet();

  private final Indexes indexes;

  RejoinClient(ClientSettings settings, ClusterIdentity identity, int ioThreadCount) {
    this.settings = settings;
    this.identity = identity;
    this.ioThreadCount = ioThreadCount;
    this.resources = new IoResources(2 * ioThreadCount, this::onThreadEnded);
    LongAdder unansweredCount = new LongAdder();
    this.dispatchers =
        IntStream.range(0, 2 * ioThreadCount)
            .mapToObj(index -> createDispatcher(index, unansweredCount))
            .toList();
    this.selectors =
        List.of(
            new DispatcherSelector(dispatchers.subList(0, ioThreadCount)),
            new DispatcherSelector(dispatchers.subList(ioThreadCount, 2 * ioThreadCount)));
    this.indexes =
        new Indexes(
            IntStream.range(ioThreadCount, 2 * ioThreadCount)
                .mapToObj(index -> new IoContext(resources.createHost(index), settings, identity))
                .toList(),
            this::checkNotOnIoThread);
  }

  private Dispatcher createDispatcher(int index, LongAdder unansweredCount) {
    boolean hasLargeCalls = index >= ioThreadCount;
    return new Dispatcher(
        new IoContext(resources.createHost(index), settings, identity),
        () ->
            new LoadShedder(
                settings.maxQueuedCalls(), hasLargeCalls, unansweredCount, System.nanoTime()));
  }

  private void onThreadEnded(EventLoop eventLoop) {
    dispatchers.forEach(dispatcher -> dispatcher.onThreadEnded(eventLoop));
    feedDispatchers.forEach(dispatcher -> dispatcher.onThreadEnded(eventLoop));
    indexes.close();
  }

  public static ClientBuilder builder() {
    return new ClientBuilder();
  }

  /**
   * Runs {@code command} and blocks, without reacting to interrupts, until it completes or its
   * timeout expires.
   *
   * @throws NotAppliedException if the command did not take effect
   * @throws UnknownOutcomeException if the command may have taken effect
   */
  public <T> T execute(Command<T> command) {
    checkNotOnIoThread("execute");
    if (command.kind != Command.Kind.READ) {
      return waitForResult(submit(command));
    }
    // The waiting thread builds the result, which for a page costs as much as parsing the reply.
    Reply reply = waitForResult(submit(command.withoutDecoder()));
    try {
      return command.decoder.apply(reply);
    } catch (RuntimeException e) {
      throw new NotAppliedException(Call.describeFailure(command, Call.UNDECODABLE_REASON, e), e)
          .captureStackTrace();
    }
  }

  static <T> T waitForResult(CompletableFuture<T> future) {
    try {
      return future.join();
    } catch (CompletionException e) {
      RejoinException failure = (RejoinException) Objects.requireNonNull(e.getCause());
      throw failure.captureStackTrace();
    }
  }

  /**
   * Starts {@code command}. The future completes on an I/O thread, where dependent actions must not
   * block, and fails with a {@link RejoinException}. After a refusal it may have failed already.
   */
  public <T> CompletableFuture<T> submit(Command<T> command) {
    CompletableFuture<T> future = new CompletableFuture<>();
    submit(
        command,
        new Callback<T>() {
          @Override
          public void onSuccess(T result) {
            future.complete(result);
          }

          @Override
          public void onFailure(RejoinException failure) {
            future.completeExceptionally(failure);
          }
        });
    return future;
  }

  /**
   * Starts {@code command} without allocating a future. A refusal can reach {@code callback} on the
   * calling thread, before this method returns.
   */
  public <T> void submit(Command<T> command, Callback<? super T> callback) {
    long timeoutNanos = Objects.requireNonNullElse(command.timeout, settings.timeout()).toNanos();
    Call<T> call = new Call<>(command.encloseScript(), callback, timeoutNanos);
    if (CommandTraits.changesConnection(command.arguments)) {
      InlineRefusals.deferFailure(
          call, "was refused because it changes a connection, which all calls share", null);
    } else {
      selectDispatcher(call).submit(call);
    }
  }

  private Dispatcher selectDispatcher(Call<?> call) {
    int currentIndex = findCurrentDispatcherIndex();
    int firstIndex = call.command.isLarge() ? ioThreadCount : 0;
    DispatcherSelector selector = selectors.get(firstIndex / ioThreadCount);
    return currentIndex >= 0
        ? selector.selectDispatcher(
            call, dispatchers.get(firstIndex + currentIndex % ioThreadCount))
        : selector.selectDispatcher(call);
  }

  /**
   * Returns all records of {@code range}. The first page is read now and the others on demand, with
   * {@link #execute}. Each page is consistent; successive pages may see later states.
   */
  public Stream<StoredRecord> streamRange(Range range) {
    return Stream.iterate(
            Optional.of(execute(Commands.getRange(range))),
            Optional::isPresent,
            page -> page.flatMap(RangePage::next).map(next -> execute(Commands.getRange(next))))
        .flatMap(page -> page.orElseThrow().records().stream());
  }

  public Indexes getIndexes() {
    return indexes;
  }

  /** Opens a change feed. It throws a {@link NotAppliedException} unless every group answers. */
  public ChangeFeed openFeed(ChangeFeed.Start start) throws InterruptedException {
    checkNotOnIoThread("openFeed");
    return createFeed(new FeedStarter(this::submit, start).findPosition(settings.timeout()));
  }

  /**
   * Opens a change feed at a result of {@link ChangeFeed#getCursor}.
   *
   * @throws IllegalArgumentException if {@code cursor} is damaged
   */
  public ChangeFeed resumeFeed(String cursor) {
    return createFeed(FeedPosition.parse(cursor.strip()));
  }

  private ChangeFeed createFeed(FeedPosition position) {
    Dispatcher dispatcher =
        createDispatcher(ioThreadCount + feedDispatchers.size() % ioThreadCount, new LongAdder());
    feedDispatchers.add(dispatcher);
    return new ChangeFeed(
        dispatcher, () -> feedDispatchers.remove(dispatcher), settings.timeout(), position);
  }

  /** Returns the pinned cluster id, which is empty until it is configured or first learned. */
  public Optional<String> getClusterId() {
    return identity.getClusterId();
  }

  /** Returns the watermark of each group used so far, for {@link ClientBuilder#watermarks}. */
  public List<Watermark> getWatermarks() {
    return identity.getWatermarks();
  }

  /** Fails all incomplete calls, closes all connections and stops the I/O threads. */
  @Override
  public void close() {
    checkNotOnIoThread("close");
    dispatchers.forEach(Dispatcher::close);
    feedDispatchers.forEach(Dispatcher::close);
    indexes.close();
    resources.close();
  }

  /** Returns -1 unless this is an I/O thread. */
  private int findCurrentDispatcherIndex() {
    for (int index = 0; index < dispatchers.size(); index++) {
      if (dispatchers.get(index).isCurrentThread()) {
        return index;
      }
    }
    return -1;
  }

  private void checkNotOnIoThread(String methodName) {
    if (findCurrentDispatcherIndex() >= 0) {
      throw new IllegalStateException(methodName + "() would deadlock on the client's I/O thread");
    }
  }
}
