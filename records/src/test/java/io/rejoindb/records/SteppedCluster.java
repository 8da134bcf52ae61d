package io.rejoindb.records;

import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.config.GroupList;
import io.rejoindb.config.GroupSettings;
import io.rejoindb.config.SlotOwnership;
import io.rejoindb.config.SlotRange;
import io.rejoindb.config.SlotSet;
import io.rejoindb.config.ballot.AssignmentPlan;
import io.rejoindb.config.ballot.BallotCoordinator;
import io.rejoindb.config.ballot.BallotGoal;
import io.rejoindb.config.ballot.BallotRequest;
import io.rejoindb.consensus.codec.Decoder;
import io.rejoindb.consensus.codec.Encoder;
import io.rejoindb.consensus.model.DataEntry;
import io.rejoindb.consensus.model.GroupFormat;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.History;
import io.rejoindb.consensus.model.HistoryId;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.consensus.status.RequestResult;
import io.rejoindb.platform.memory.MemoryBudget;
import io.rejoindb.records.command.FeedCommand;
import io.rejoindb.records.moves.BallotReply;
import io.rejoindb.records.moves.MoveCodec;
import io.rejoindb.records.moves.MovePort;
import io.rejoindb.records.moves.MoveReply;
import io.rejoindb.records.moves.MoveRequest;
import io.rejoindb.records.moves.SlotMover;
import io.rejoindb.records.request.Request;
import io.rejoindb.resp.HashSlots;
import io.rejoindb.resp.Reply;
import io.rejoindb.resp.feed.ChangeBatch;
import io.rejoindb.resp.feed.ChangeBatchCodec;
import io.rejoindb.store.state.GroupState;
import io.rejoindb.store.state.OwnershipRows;
import io.rejoindb.store.state.RowView;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Groups of one {@link SteppedReplica} each, and the messages between them. Group 0 starts with all
 * slots.
 */
final class SteppedCluster {
  final List<Group> groups = new ArrayList<>();
  final List<Message> messages = new ArrayList<>();
  final Random random;
  Predicate<Message> isHeld = _ -> false;

  /**
   * The probability that a request or its reply is lost, and that a request is repeated much later.
   */
  double faultRate;

  private final long maxLoopWorkBytes;
  private final GroupFormat initialFormat;
  private final List<Message> duplicates = new ArrayList<>();

  record Message(GroupId target, MoveRequest request, Consumer<MoveReply> callback) {}

  final class Group implements MovePort {
    final GroupId id;
    private final List<SlotRange> initialSlots;
    SteppedReplica replica;
    SlotMover mover;
    long availableBytes = 1L << 40;

    Group(int number) {
      id = new GroupId(number);
      initialSlots = number == 0 ? SlotSet.ALL.ranges() : List.of();
      startReplica(initialFormat);
      GroupSettings settings =
          new GroupSettings(
              MemoryGroup.SETTINGS.dimensions(),
              initialSlots,
              MemoryGroup.SETTINGS.tokenWindowMillis());
      replica.restartSession();
      replica.service.requestGroupState(new GroupState(initialFormat, settings));
      replica.runUntilIdle();
    }

    /** Starts a new history from the first {@code entryCount} entries. */
    void forceRecover(int entryCount) {
      startHistory(entryCount, replica.history.createSuccessor(HistoryId.draw(random)));
    }

    /** Starts as from a backup of the first {@code entryCount} entries. */
    void restoreBackup(int entryCount) {
      startHistory(entryCount, History.createRestored(1, random));
    }

    /** Starts as from copies of the volumes with the first {@code entryCount} entries. */
    void rollBack(int entryCount) {
      startHistory(entryCount, replica.history);
    }

    /** Starts a new history without any entry, as {@code force-recover --empty} does. */
    void rebuildEmpty() {
      forceRecover(0);
    }

    /** Starts a new history from {@code entries}, which may be those of any earlier one. */
    void forceRecover(List<DataEntry> entries) {
      startHistory(entries, replica.history.createSuccessor(HistoryId.draw(random)));
    }

    private void startHistory(int entryCount, History history) {
      startHistory(replica.log.subList(0, entryCount), history);
    }

    private void startHistory(List<DataEntry> entries, History history) {
      SteppedReplica lost = replica;
      startReplica(GroupFormat.LATEST);
      replica.service.stopServing();
      replica.log.addAll(entries);
      replica.history = history;
      replica.loop.advanceTime(Duration.ofNanos(lost.loop.getNanos()));
      replica.restartSession();
    }

    SlotOwnership getOwnership() {
      try (RowView rows = replica.store.tryOpenSnapshot()) {
        return OwnershipRows.readOwnership(rows, List.of());
      }
    }

    RequestResult startMove(SlotSet slots, Group target) {
      return awaitResult(callback -> mover.startMove(slots, target.id, callback));
    }

    void moveSlots(SlotSet slots, Group target) {
      RequestResult result = startMove(slots, target);
      assertThat(result.accepted()).as(result.detail()).isTrue();
      finishMoves();
      assertThat(target.getOwnership().getOwnedSlots().containsAll(slots)).isTrue();
    }

    /** Returns the reply to {@code command}, and lets time pass until there is one. */
    String call(String command) {
      SteppedConnection connection = replica.connect().send(command);
      runUntil(() -> !connection.getReplies().isEmpty());
      return connection.getReplies().getFirst();
    }

    @Override
    public void sendRequest(GroupId group, MoveRequest request, Consumer<MoveReply> callback) {
      messages.add(
          new Message(
              group,
              copyMessage(request, MoveCodec::writeRequest, MoveCodec::readRequest),
              reply ->
                  callback.accept(
                      copyMessage(reply, MoveCodec::writeReply, MoveCodec::readReply))));
    }

    @Override
    public GroupId findSlotOwner(int slot) {
      return groups.stream()
          .filter(group -> group.getOwnership().ownsSlot(slot))
          .findFirst()
          .orElse(this)
          .id;
    }

    @Override
    public UUID drawMoveId() {
      return new UUID(random.nextLong(), random.nextLong());
    }

    @Override
    public void findLeastFreeSpace(Consumer<MoveReply.FreeSpace> callback) {
      callback.accept(new MoveReply.FreeSpace(new MemberName("replica-" + id), availableBytes));
    }

    @Override
    public long estimateBytes(SlotSet slots) {
      return 1 << 30;
    }

    void startReplica(GroupFormat format) {
      replica = new SteppedReplica(random.nextLong(), maxLoopWorkBytes, format);
      mover = new SlotMover(replica.service, id, initialSlots, this);
    }
  }

  SteppedCluster(int groupCount, long seed, long maxLoopWorkBytes) {
    this(groupCount, seed, maxLoopWorkBytes, GroupFormat.LATEST);
  }

  SteppedCluster(int groupCount, long seed, long maxLoopWorkBytes, GroupFormat initialFormat) {
    this.initialFormat = initialFormat;
    random = new Random(seed);
    this.maxLoopWorkBytes = maxLoopWorkBytes;
    IntStream.range(0, groupCount).forEach(number -> groups.add(new Group(number)));
    assignSlots();
  }

  /** Adds a group that no log lists yet. */
  Group addGroup() {
    groups.add(new Group(groups.size()));
    return groups.getLast();
  }

  /** Runs a whole ballot in all groups. */
  AssignmentPlan assignSlots() {
    BallotCoordinator.Outcome outcome =
        finishBallot(
            createCoordinator(BallotGoal.ofGroups(new GroupList(groups.size(), List.of()))));
    assertThat(outcome).isInstanceOf(BallotCoordinator.Outcome.Assigned.class);
    return ((BallotCoordinator.Outcome.Assigned) outcome).plan();
  }

  BallotCoordinator createCoordinator(BallotGoal goal) {
    return new BallotCoordinator(goal, new UUID(random.nextLong(), random.nextLong()));
  }

  BallotCoordinator.Outcome finishBallot(BallotCoordinator coordinator) {
    runUntil(() -> {
      groups.forEach(group -> deliverRequest(coordinator, group));
      return coordinator.findOutcome() != null;
    });
    return coordinator.findOutcome();
  }

  /**
   * Passes the open request of {@code coordinator} to {@code group}, if it has one, and the report
   * back.
   */
  void deliverRequest(BallotCoordinator coordinator, Group group) {
    BallotRequest request = coordinator.getRequests().get(group.id);
    if (request != null
        && this.<BallotReply>awaitResult(
                callback -> group.mover.handleBallotRequest(request, callback))
            instanceof BallotReply.Reported(var report)) {
      coordinator.handleReport(group.id, request, report);
    }
  }

  static SlotSet getSlotOfTag(String tag) {
    int slot = HashSlots.computeSlot(TestConnection.splitWords(tag)[0]);
    return SlotSet.ofRange(slot, slot);
  }

  <T> T awaitResult(Consumer<Consumer<T>> action) {
    List<T> results = new ArrayList<>();
    action.accept(results::add);
    runUntil(() -> !results.isEmpty());
    return results.getFirst();
  }

  /** Starts a move from group 0 to group 1, and runs it up to the first request that is held. */
  UUID startMoveAndHold(SlotSet slots, Predicate<MoveRequest> isRequestHeld) {
    isHeld = message -> isRequestHeld.test(message.request);
    UUID moveId = UUID.fromString(groups.get(0).startMove(slots, groups.get(1)).detail());
    runUntil(() -> messages.stream().anyMatch(isHeld));
    groups.forEach(group -> group.replica.runUntilIdle());
    return moveId;
  }

  ChangeBatch readBatch(Group group, String cursor) {
    return ChangeBatchCodec.decodeBatch(callFeed(group, cursor));
  }

  Reply callFeed(Group group, String cursor) {
    byte[][] words = TestConnection.splitWords("RJ.CHANGES key " + cursor);
    Request request =
        Request.ofFeed(
            FeedCommand.parseRequest(words, group.id, true),
            words,
            HashSlots.computeSlot(words[1]));
    SteppedConnection connection =
        new SteppedConnection(group.replica, new MemoryBudget(1 << 26))
            .sendRequests(List.of(request));
    runUntil(() -> !connection.getReplies().isEmpty());
    return connection.calls.getFirst().findReply();
  }

  void finishMoves() {
    runUntil(() ->
        groups.stream()
            .map(Group::getOwnership)
            .allMatch(ownership -> ownership.moves().isEmpty() && !ownership.needsConfirmation()));
  }

  void runFor(Duration duration) {
    long endNanos = getNanos() + duration.toNanos();
    runUntil(() -> getNanos() >= endNanos);
  }

  void runUntil(BooleanSupplier condition) {
    long deadlineNanos = getNanos() + TimeUnit.SECONDS.toNanos(60);
    while (!condition.getAsBoolean()) {
      runStep();
      if (getNanos() > deadlineNanos) {
        throw new AssertionError("timeout in " + groups.stream().map(Group::getOwnership).toList());
      }
    }
  }

  /** Takes a step of a replica or delivers a message. A step takes 10 µs, and an idle one 1 ms. */
  void runStep() {
    List<BooleanSupplier> steps = new ArrayList<>();
    groups.forEach(group -> steps.add(group.replica::runStep));
    steps.add(this::deliverMessage);
    Collections.shuffle(steps, random);
    Duration elapsed =
        Duration.ofNanos(
            steps.stream().anyMatch(BooleanSupplier::getAsBoolean) ? 10_000 : 1_000_000);
    groups.forEach(group -> group.replica.loop.advanceTime(elapsed));
  }

  private long getNanos() {
    return groups.getFirst().replica.loop.getNanos();
  }

  private boolean deliverMessage() {
    Message message = messages.stream().filter(isHeld.negate()).findFirst().orElse(null);
    if (message == null) {
      return false;
    }
    messages.remove(message);
    if (isFault()) {
      duplicates.add(new Message(message.target, message.request, _ -> {}));
      messages.add(duplicates.get(random.nextInt(duplicates.size())));
    }
    if (isFault() || message.target.value() >= groups.size()) {
      message.callback.accept(MoveReply.Status.UNAVAILABLE);
    } else {
      groups
          .get(message.target.value())
          .mover
          .handleRequest(
              message.request,
              reply -> message.callback.accept(isFault() ? MoveReply.Status.UNAVAILABLE : reply));
    }
    return true;
  }

  private boolean isFault() {
    return random.nextDouble() < faultRate;
  }

  private static <T> T copyMessage(
      T message, BiConsumer<Encoder, T> writer, Function<Decoder, T> reader) {
    return Decoder.decode(ByteBuffer.wrap(Encoder.encode(message, writer)), reader);
  }
}
