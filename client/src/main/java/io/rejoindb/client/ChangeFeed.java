package io.rejoindb.client;

import static java.util.Objects.requireNonNull;

import io.rejoindb.client.FeedPosition.Source;
import io.rejoindb.resp.feed.Change;
import io.rejoindb.resp.feed.ChangeBatch;
import io.rejoindb.resp.feed.ChangeBatchCodec;
import io.rejoindb.resp.feed.CommittedTransaction;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The committed changes of all groups. Those of one key arrive in order, each once. One thread at a
 * time may use a feed.
 */
public final class ChangeFeed implements AutoCloseable {
  /**
   * Below {@link ProbeDelay#MIN_NANOS}, so that a silent leader is noticed as for any other call.
   */
  private static final int BLOCK_MILLIS = 50;

  /** Bounds the memory for the batches of streams that lag, which have megabytes each. */
  private static final int MAX_LAGGING_REQUEST_COUNT = 16;

  private static final long MAX_CURRENT_LAG_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final Dispatcher dispatcher;
  private final Runnable onClosed;
  private final long timeoutNanos;
  private final FeedPosition position;

  /** One for each source of {@link #position}, longest waiting first. */
  private final Map<Source, Fetch> fetches = new LinkedHashMap<>();

  private final BlockingQueue<Fetch> finishedFetches = new LinkedBlockingQueue<>();
  private final List<Fetch> blockedFetches = new ArrayList<>();
  private long endedStreamCount;
  private boolean isClosed;

  /** Where a new feed begins. */
  public enum Start {
    /** With the changes that commit after it has been opened. */
    NOW,
    /** With a copy of the existing records, interleaved with the changes that commit meanwhile. */
    EXISTING
  }

  ChangeFeed(Dispatcher dispatcher, Runnable onClosed, Duration timeout, FeedPosition position) {
    this.dispatcher = dispatcher;
    this.onClosed = onClosed;
    this.timeoutNanos = timeout.toNanos() + TimeUnit.MILLISECONDS.toNanos(BLOCK_MILLIS);
    this.position = position;
  }

  /** Without a copy, {@code copySlot} is -1. */
  static Command<ChangeBatch> createCommand(
      String key, String cursor, int blockMillis, int copySlot) {
    Arguments arguments = new Arguments("RJ.CHANGES", key, cursor, "BLOCK").add(blockMillis);
    if (copySlot >= 0) {
      arguments.add("COPY").add(copySlot);
    }
    return Command.create(Command.Kind.READ, ChangeBatchCodec::decodeBatch, arguments.toArray());
  }

  /**
   * Returns the next transactions, or none if {@code timeout} passes first.
   *
   * @throws ErrorReplyException with the code {@code CURSOREXPIRED} or {@code CURSORINVALID} if the
   *     feed cannot continue without a gap
   * @throws NotAppliedException if a group is unavailable. The feed remains usable, and tries
   *     again.
   */
  public List<FeedTransaction> poll(Duration timeout) throws InterruptedException {
    if (isClosed) {
      throw new IllegalStateException("the feed is closed");
    }
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    List<FeedTransaction> transactions;
    startFetches();
    do {
      Fetch fetch = finishedFetches.poll(deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
      transactions =
          fetch != null
                  && fetch.equals(fetches.get(fetch.source))
                  && position.hasSource(fetch.source)
              ? finishFetch(fetch)
              : List.of();
      startFetches();
    } while (transactions.isEmpty() && deadlineNanos - System.nanoTime() > 0);
    return transactions;
  }

  /**
   * Returns ASCII text with which {@link RejoinClient#resumeFeed} continues after the last poll.
   */
  public String getCursor() {
    return position.toString();
  }

  /** Returns the ids of the groups that a feed needs to resume from {@link #getCursor}. */
  public Set<Integer> getCursorGroups() {
    return position.listSources().stream().map(Source::group).collect(Collectors.toSet());
  }

  /**
   * Returns how often the polls have passed the last move of an emptied group. The removal of that
   * group invalidates the cursors from before the increase, even those that do not name it yet.
   */
  public long getEndedStreamCount() {
    return endedStreamCount;
  }

  /**
   * Returns whether the polls have returned all existing records, and all changes that each group's
   * leader had committed at {@code nanoTime}, which is from {@link System#nanoTime}.
   */
  public boolean hasReached(long nanoTime) {
    return !position.hasHandoffs()
        && position.listSources().stream()
            .map(fetches::get)
            .allMatch(fetch -> fetch != null && fetch.hasReached(nanoTime));
  }

  @Override
  public void close() {
    isClosed = true;
    dispatcher.close();
    onClosed.run();
  }

  /** Visits every stream, and so waits until the finished fetches are consumed. */
  private void startFetches() {
    if (!finishedFetches.isEmpty()) {
      return;
    }
    Set<Source> sources = position.listSources();
    fetches.keySet().retainAll(sources);
    sources.forEach(source ->
        fetches.computeIfAbsent(source, added -> new Fetch(added, StreamProgress.NONE, -1)));
    long laggingCount = fetches.values().stream().filter(fetch -> fetch.isLaggingRequest).count();
    long nowNanos = System.nanoTime();
    for (Fetch fetch : fetches.values()) {
      boolean isLagging = !fetch.hasReached(nowNanos - MAX_CURRENT_LAG_NANOS);
      if (!fetch.isStarted && (!isLagging || laggingCount++ < MAX_LAGGING_REQUEST_COUNT)) {
        fetch.start(nowNanos, isLagging);
      }
    }
  }

  private List<FeedTransaction> finishFetch(Fetch fetch) {
    Source source = fetch.source;
    ChangeBatch batch = fetch.batch;
    if (batch != null && position.isBlocked(batch)) {
      fetch.isLaggingRequest = false;
      blockedFetches.add(fetch);
      return List.of();
    }
    fetches.remove(source);
    if (batch == null) {
      throw requireNonNull(fetch.failure).captureStackTrace();
    }
    int copySlot = position.findUncopiedSlot(batch);
    if (copySlot >= 0 && copySlot != fetch.copySlot) {
      fetches.put(source, new Fetch(source, StreamProgress.NONE, copySlot));
      return List.of();
    }
    position.advancePast(source, batch);
    if (batch.state() == ChangeBatch.State.ENDED) {
      endedStreamCount++;
    }
    finishedFetches.addAll(blockedFetches);
    blockedFetches.clear();
    Source next = new Source(batch.group(), batch.cursor());
    fetches.putIfAbsent(
        next, new Fetch(next, fetch.progress.advancePast(batch, fetch.startNanos), -1));
    return listTransactions(batch);
  }

  private static List<FeedTransaction> listTransactions(ChangeBatch batch) {
    List<FeedTransaction> transactions = new ArrayList<>();
    for (CommittedTransaction committed : batch.transactions()) {
      Change first = committed.changes().get(0);
      if (!(first instanceof Change.Acquire || first instanceof Change.Release)) {
        transactions.add(
            new FeedTransaction(
                batch.group(),
                committed.index(),
                committed.timeMillis(),
                committed.isCopy(),
                committed.changes()));
      }
    }
    return transactions;
  }

  /** The request for the next batch of one source. */
  private final class Fetch implements Callback<ChangeBatch> {
    final Source source;
    final StreamProgress progress;
    final int copySlot;
    boolean isStarted;
    boolean isLaggingRequest;
    long startNanos;
    @Nullable ChangeBatch batch;
    @Nullable RejoinException failure;

    Fetch(Source source, StreamProgress progress, int copySlot) {
      this.source = source;
      this.progress = progress;
      this.copySlot = copySlot;
    }

    boolean hasReached(long nanoTime) {
      return progress.hasReached(nanoTime);
    }

    void start(long nowNanos, boolean isLagging) {
      isStarted = true;
      isLaggingRequest = isLagging;
      startNanos = nowNanos;
      Command<ChangeBatch> command =
          createCommand("", source.cursor(), isLagging ? 0 : BLOCK_MILLIS, copySlot);
      Call<ChangeBatch> call = new Call<>(command, this, timeoutNanos);
      call.groupId = source.group();
      dispatcher.submit(call);
    }

    @Override
    public void onSuccess(ChangeBatch result) {
      batch = result;
      finishedFetches.add(this);
    }

    @Override
    public void onFailure(RejoinException cause) {
      failure = cause;
      finishedFetches.add(this);
    }
  }
}
