package io.rejoindb.client;

import io.rejoindb.resp.Reply;
import io.rejoindb.resp.search.SearchException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * The secondary indexes of a cluster. Thread-safe. A method blocks like {@link
 * RejoinClient#execute}, and throws the same exceptions. The client's timeout applies to each
 * request to a group.
 */
public final class Indexes {
  private final List<EngineTransport> transports;
  private final Consumer<String> blockingCheck;

  /** For each incomplete call, the action that fails it. */
  private final Set<Runnable> closeActions = ConcurrentHashMap.newKeySet();

  private volatile boolean isClosed;

  /** Its engine has connections of its own, which it opens on first use. */
  private record EngineTransport(IoContext context, RoutingEngine engine, CatalogCache cache)
      implements SearchTransport {
    @Override
    public void submit(byte[][] words, int slot, boolean isWrite, Consumer<Reply> listener) {
      engine.submitLarge(words, slot, isWrite, listener);
    }

    @Override
    public void submitSmallRead(byte[][] words, int slot, Consumer<Reply> listener) {
      engine.submit(words, slot, false, listener);
    }

    @Override
    public CatalogCache getCatalogCache() {
      return cache;
    }

    @Override
    public int findGroupHint(int slot) {
      return engine.findGroupHint(slot);
    }

    @Override
    public void scheduleTask(long delayNanos, Runnable task) {
      context.scheduleTask(delayNanos, task);
    }

    @Override
    public long drawRandomLong() {
      return context.host().createUniqueId().getLeastSignificantBits();
    }
  }

  Indexes(List<IoContext> contexts, Consumer<String> blockingCheck) {
    CatalogCache cache = new CatalogCache();
    transports =
        contexts.stream()
            .map(context -> new EngineTransport(context, new RoutingEngine(context), cache))
            .toList();
    this.blockingCheck = blockingCheck;
  }

  /**
   * Creates an index, and returns false if one with its name exists. The groups then index their
   * existing records; {@link #getInfo} shows when queries work.
   */
  public boolean create(IndexSchema schema) {
    return tryChange(
        "Index already exists",
        (router, result) -> router.createIndex(schema.toArguments(), () -> result.accept(true)));
  }

  /** Deletes an index but not its records, and returns false if there is none with {@code name}. */
  public boolean drop(String name) {
    return tryChange(
        "Unknown index name",
        (router, result) ->
            router.dropIndex(List.of(Arguments.encode(name)), () -> result.accept(true)));
  }

  public List<String> listNames() {
    return execute(false, SearchRouter::listIndexes);
  }

  public IndexInfo getInfo(String name) {
    return execute(
        false, (router, result) -> router.describeIndex(List.of(Arguments.encode(name)), result));
  }

  public SearchResult search(Search search) {
    blockingCheck.accept("search");
    return RejoinClient.waitForResult(submitSearch(search));
  }

  /** Starts {@code search}. The future is like that of {@link RejoinClient#submit(Command)}. */
  public CompletableFuture<SearchResult> submitSearch(Search search) {
    return submit(
        false,
        (router, result) ->
            router.search(search.toArguments(), page -> result.accept(SearchResult.ofPage(page))));
  }

  /** Fails the incomplete calls. The I/O threads close the connections when they stop. */
  void close() {
    isClosed = true;
    closeActions.forEach(Runnable::run);
  }

  private boolean tryChange(String refusal, BiConsumer<SearchRouter, Consumer<Boolean>> call) {
    try {
      return execute(true, call);
    } catch (ErrorReplyException failure) {
      if (String.valueOf(failure.getMessage()).startsWith("ERR " + refusal)) {
        return false;
      }
      throw failure;
    }
  }

  private <T> T execute(boolean isWrite, BiConsumer<SearchRouter, Consumer<T>> call) {
    blockingCheck.accept("a method of getIndexes");
    return RejoinClient.waitForResult(submit(isWrite, call));
  }

  private <T> CompletableFuture<T> submit(
      boolean isWrite, BiConsumer<SearchRouter, Consumer<T>> call) {
    CompletableFuture<T> future = new CompletableFuture<>();
    Runnable closeAction = () -> failClosedCall(future, isWrite);
    closeActions.add(closeAction);
    CompletableFuture<?> unused =
        future.whenComplete((result, failure) -> closeActions.remove(closeAction));
    EngineTransport transport =
        transports.get(ThreadLocalRandom.current().nextInt(transports.size()));
    Consumer<Reply.SimpleError> onFailure =
        error -> future.completeExceptionally(convertError(error));
    try {
      transport
          .context
          .host()
          .getEventLoop()
          .execute(() -> {
            try {
              call.accept(new SearchRouter(transport, "", onFailure), future::complete);
            } catch (SearchException failure) {
              onFailure.accept(failure.toReply());
            } catch (RuntimeException failure) {
              // An invalid argument, such as null. No request has been sent.
              future.completeExceptionally(
                  new NotAppliedException("the call is invalid: " + failure, failure));
            }
          });
    } catch (RejectedExecutionException stopped) {
      failClosedCall(future, false);
    }
    if (isClosed) {
      closeAction.run();
    }
    return future;
  }

  private static void failClosedCall(CompletableFuture<?> future, boolean mayBeApplied) {
    String code = mayBeApplied ? "UNKNOWNOUTCOME" : "NOTAPPLIED";
    future.completeExceptionally(
        convertError(new Reply.SimpleError(code + " the call " + CallQueue.CLOSED_REASON)));
  }

  private static RejoinException convertError(Reply.SimpleError error) {
    return switch (error.code()) {
      case "NOTAPPLIED" -> new NotAppliedException(error.message(), null);
      case "UNKNOWNOUTCOME" -> new UnknownOutcomeException(error.message(), null, null);
      default -> new ErrorReplyException(error);
    };
  }
}
