package io.rejoindb.records.moves;

import io.rejoindb.config.SlotRange;
import io.rejoindb.config.SlotSet;
import io.rejoindb.config.ballot.BallotRequest;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.port.ServingSession;
import io.rejoindb.consensus.status.RequestResult;
import io.rejoindb.records.execution.RequestService;
import io.rejoindb.records.execution.write.WriterHandle;
import io.rejoindb.resp.search.IndexCatalog;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One replica's part in the moves of its group, which it drives while it leads. Any thread may call
 * it. Each callback runs once, on any thread, and at the latest when the serving session ends.
 */
public final class SlotMover {
  /**
   * The most exports, and the most imports, of a group. Each holds a {@link CopyWindow} of the
   * heap.
   */
  static final int MAX_MOVE_COUNT = 4;

  /** The action may have been committed. Repeating it is safe. */
  public static final RequestResult NOT_LEADER =
      RequestResult.reject("the leader has changed; run again");

  private final Set<Runnable> pendingFailures = Collections.synchronizedSet(new LinkedHashSet<>());
  private volatile @Nullable MoveSession session;

  /** Must be created before the first session of {@code service}. */
  public SlotMover(
      RequestService service, GroupId group, List<SlotRange> initialSlots, MovePort port) {

    service.setWriterListener(writer -> {
      writer.getKeyspace().setInitialSlots(initialSlots);
      MoveSession started = new MoveSession(group, port, writer);
      writer.setCloseListener(() -> List.copyOf(pendingFailures).forEach(Runnable::run));
      started.start();
      session = started;
    });
  }

  /** Answers the leader of another group. */
  public void handleRequest(MoveRequest request, Consumer<MoveReply> callback) {
    callSession(
        (current, reply) -> current.handleRequest(request, reply),
        callback,
        MoveReply.Status.UNAVAILABLE);
  }

  /** Starts a move from this group, unless the same one runs. The result's detail is its id. */
  public void startMove(SlotSet slots, GroupId target, Consumer<RequestResult> callback) {
    runAction((current, reply) -> current.startMove(slots, target, reply), callback);
  }

  /** Aborts a move from this group, unless its slots have been released. */
  public void abortMove(UUID moveId, Consumer<RequestResult> callback) {
    runAction((current, reply) -> current.abortMove(moveId, reply), callback);
  }

  /**
   * Makes the group hold all requests until a ballot, if it proves its log outdated that {@code
   * owner} has had slots. It does nothing unless this replica leads.
   */
  public void stopIfOutdated(GroupId owner) {
    MoveSession current = session;
    if (current != null) {
      current.context.writer.execute(() -> current.ballotParticipant.stopIfOutdated(owner));
    }
  }

  /**
   * Commits {@code catalog} unless the group has a later one, even while it is unconfirmed. The
   * result is the group's catalog, or nothing if the leader has changed.
   */
  public void mergeCatalog(IndexCatalog catalog, Consumer<Optional<IndexCatalog>> callback) {
    callSession(
        (current, reply) ->
            current.context.commitStep(
                keyspace -> {
                  keyspace.mergeIndexCatalog(catalog);
                  return Optional.of(keyspace.getIndexCatalog());
                },
                reply),
        callback,
        Optional.empty());
  }

  /** Answers the coordinator of a ballot. */
  public void handleBallotRequest(BallotRequest request, Consumer<BallotReply> callback) {
    callSession(
        (current, reply) -> current.ballotParticipant.handleRequest(request, reply),
        callback,
        new BallotReply.Refused(NOT_LEADER.detail()));
  }

  /**
   * Returns whether this replica leads, and has applied the entries of all earlier leaders and the
   * start of its history.
   */
  public boolean hasCurrentOwnership(ServingSession servingSession) {
    MoveSession current = session;
    return current != null
        && current.hasAppliedHistory
        && current.context.writer.getSession().equals(servingSession);
  }

  /** Returns the bytes that this leader has copied in each of its exports. */
  public Map<UUID, Long> getCopiedBytes() {
    MoveSession current = session;
    return current == null || current.context.writer.isClosed()
        ? Map.of()
        : current.getCopiedBytes();
  }

  /** Withholds the result until this replica has applied it, so that its next status shows it. */
  private void runAction(
      BiConsumer<MoveSession, Consumer<RequestResult>> action, Consumer<RequestResult> callback) {
    callSession(
        (current, reply) ->
            action.accept(
                current,
                result ->
                    current.context.writer.runAfterApply(
                        current.context.getCommittedIndex(), () -> reply.accept(result))),
        callback,
        NOT_LEADER);
  }

  private <T> void callSession(
      BiConsumer<MoveSession, Consumer<T>> call, Consumer<T> callback, T failure) {
    MoveSession current = session;
    if (current == null) {
      callback.accept(failure);
      return;
    }
    WriterHandle writer = current.context.writer;
    Runnable failIfClosed =
        new Runnable() {
          @Override
          public void run() {
            if (writer.isClosed() && pendingFailures.remove(this)) {
              callback.accept(failure);
            }
          }
        };
    pendingFailures.add(failIfClosed);
    writer.execute(() ->
        call.accept(
            current,
            result -> {
              if (pendingFailures.remove(failIfClosed)) {
                callback.accept(result);
              }
            }));
    failIfClosed.run();
  }
}
