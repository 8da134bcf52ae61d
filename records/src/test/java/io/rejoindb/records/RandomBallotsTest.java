package io.rejoindb.records;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;

import io.rejoindb.config.GroupList;
import io.rejoindb.config.SlotMove;
import io.rejoindb.config.SlotOwnership;
import io.rejoindb.config.SlotSet;
import io.rejoindb.config.ballot.BallotCoordinator;
import io.rejoindb.config.ballot.BallotGoal;
import io.rejoindb.consensus.model.DataEntry;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.records.SteppedCluster.Group;
import io.rejoindb.records.execution.session.ServingOptions;
import io.rejoindb.records.row.RowKeys;
import io.rejoindb.store.RowFamily;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/**
 * Random moves, additions and removals of groups, forced recoveries from any log that a group has
 * ever had, and coordinators that interleave request by request, stop for any time and have
 * outdated files. {@code -Drejoindb.ballots.firstSeed} and {@code .seedCount} select other seeds.
 */
public class RandomBallotsTest {
  @Test
  void eachSlotHasOneOwnerWithItsWritesAndRisingVersions() {
    long firstSeed = Long.getLong("rejoindb.ballots.firstSeed", 0);
    LongStream.range(firstSeed, firstSeed + Long.getLong("rejoindb.ballots.seedCount", 200))
        .parallel()
        .forEach(
            seed -> assertThatNoException().as("seed %d", seed).isThrownBy(() -> runSeed(seed)));
  }

  /** Runs one seed, for the mutation check. */
  public static void runSeed(long seed) {
    new Run(seed).execute();
  }

  private static final class Run {
    private static final List<String> TAGS = List.of("a", "b", "c");
    private static final int MAX_GROUP_COUNT = 4;
    private static final int VALUE_LENGTH = 6;

    private final SteppedCluster cluster;
    private final Random random;
    private final List<BallotCoordinator> coordinators = new ArrayList<>();
    private final Map<BallotCoordinator, GroupList> fileByCoordinator = new HashMap<>();
    private final List<Runnable> duplicates = new ArrayList<>();
    private final Map<GroupId, List<List<DataEntry>>> earlierLogs = new HashMap<>();

    /** The versions of group-changes, each of which some machine may still have. */
    private final List<GroupList> files = new ArrayList<>();

    /** The value that a key must at least have. Each write has a higher one. */
    private final Map<String, Long> minValues = new HashMap<>();

    private final Map<String, Long> lastVersions = new HashMap<>();
    private long lastValue;

    /**
     * Unless a forced recovery since the last ballot has lost entries, every write must survive.
     */
    private boolean hasUnassignedLoss;

    Run(long seed) {
      cluster =
          new SteppedCluster(
              2 + (int) (seed % 2), seed, ServingOptions.DEFAULT_MAX_LOOP_WORK_BYTES);
      random = cluster.random;
      cluster.faultRate = random.nextBoolean() ? 0 : 0.1;
      files.add(new GroupList(cluster.groups.size(), List.of()));
    }

    void execute() {
      for (int stepCount = 0; stepCount < 150; stepCount++) {
        injectEvent();
        for (int count = random.nextInt(1 << random.nextInt(1, 8)); count > 0; count--) {
          cluster.runStep();
        }
        checkOwners();
      }
      cluster.faultRate = 0;
      BallotCoordinator.Outcome outcome;
      do {
        outcome =
            cluster.finishBallot(cluster.createCoordinator(BallotGoal.ofGroups(files.getLast())));
      } while (outcome instanceof BallotCoordinator.Outcome.Superseded);
      assertThat(outcome).isInstanceOf(BallotCoordinator.Outcome.Assigned.class);
      List<Group> members =
          ((BallotCoordinator.Outcome.Assigned) outcome)
              .groups().listGroups().stream().map(id -> cluster.groups.get(id.value())).toList();
      cluster.runUntil(
          () -> members.stream().allMatch(group -> group.getOwnership().moves().isEmpty()));
      assertThat(checkOwners()).isEqualTo(SlotSet.ALL);
      TAGS.forEach(this::checkAndWriteKey);
      for (Group group : members) {
        assertThat(group.call("DBSIZE"))
            .isEqualTo(Integer.toString(group.replica.countRows(RowFamily.RECORD)));
      }
    }

    private void injectEvent() {
      Group group = drawElement(cluster.groups);
      String tag = drawElement(TAGS);
      int choice = random.nextInt(100);
      if (choice < 20) {
        checkAndWriteKey(tag);
      } else if (choice < 40) {
        SlotSet slots =
            SteppedCluster.getSlotOfTag(tag).union(SteppedCluster.getSlotOfTag(drawElement(TAGS)));
        cluster.groups.forEach(source ->
            source.mover.startMove(
                slots.intersect(source.getOwnership().getOwnedSlots()), group.id, _ -> {}));
      } else if (choice < 44) {
        forceRecovery(group);
      } else if (choice < 46) {
        group.replica.restartSession();
      } else if (choice < 47 && cluster.groups.size() < MAX_GROUP_COUNT) {
        cluster.addGroup();
        files.add(new GroupList(cluster.groups.size(), files.getLast().removedGroups()));
      } else if (choice < 52 && !duplicates.isEmpty()) {
        drawElement(duplicates).run();
      } else if (choice < 56 || (coordinators.isEmpty() && !group.getOwnership().canMoveSlots())) {
        startCoordinator(group);
      } else if (!coordinators.isEmpty()) {
        advanceCoordinator(
            random.nextInt(4) == 0 ? drawElement(coordinators) : coordinators.getLast());
      }
    }

    /** An outdated file is safe while a confirmed group that it names has the list. */
    private void startCoordinator(Group group) {
      GroupList file = random.nextInt(4) == 0 ? drawElement(files) : files.getLast();
      List<GroupId> groupsToRemove =
          random.nextInt(6) == 0 && group.id.value() > 0 ? List.of(group.id) : List.of();
      coordinators.add(
          cluster.createCoordinator(
              new BallotGoal(file, file.idLimit(), 0, groupsToRemove, Set.of())));
      fileByCoordinator.put(coordinators.getLast(), file);
    }

    private void advanceCoordinator(BallotCoordinator coordinator) {
      for (int count = random.nextInt(1, 8);
          count > 0 && coordinator.findOutcome() == null;
          count--) {
        if (!isGroupListKnown(fileByCoordinator.get(coordinator))) {
          coordinators.remove(coordinator);
          return;
        }
        var request = drawElement(List.copyOf(coordinator.getRequests().entrySet()));
        Group group = cluster.groups.get(request.getKey().value());
        duplicates.add(() -> group.mover.handleBallotRequest(request.getValue(), _ -> {}));
        cluster.deliverRequest(coordinator, group);
        checkOwners();
      }
      BallotCoordinator.Outcome outcome = coordinator.findOutcome();
      if (outcome != null) {
        assertThat(outcome).isNotInstanceOf(BallotCoordinator.Outcome.Conflict.class);
        coordinators.remove(coordinator);
      }
      if (outcome instanceof BallotCoordinator.Outcome.Assigned assigned) {
        files.add(files.getLast().withoutGroups(assigned.groups().removedGroups()));
      }
    }

    /**
     * The protocol's assumption: the coordinator's file is current, or a group that it names has
     * kept its log.
     */
    private boolean isGroupListKnown(GroupList file) {
      return file.equals(files.getLast())
          || file.listGroups().stream()
              .filter(files.getLast()::contains)
              .map(id -> cluster.groups.get(id.value()).getOwnership())
              .anyMatch(own -> !own.needsConfirmation() && own.ballotState().hasAssignment());
    }

    private void forceRecovery(Group group) {
      cluster.groups.forEach(each -> each.replica.runUntilIdle());
      List<List<DataEntry>> logs = earlierLogs.computeIfAbsent(group.id, _ -> new ArrayList<>());
      logs.add(List.copyOf(group.replica.log));
      List<DataEntry> log = random.nextInt(3) == 0 ? drawElement(logs) : logs.getLast();
      int lostCount =
          drawElement(List.of(0, 0, log.size(), drawLostCount(log), drawLostCount(log)));
      SlotOwnership lostOwnership = group.getOwnership();
      hasUnassignedLoss =
          lostCount > 0
              || !log.equals(logs.getLast())
              || (hasUnassignedLoss
                  && !cluster.groups.stream().allMatch(each -> each.getOwnership().canMoveSlots()));
      group.forceRecover(log.subList(0, log.size() - lostCount));
      List<Group> survivors =
          cluster.groups.stream().filter(each -> !each.getOwnership().needsConfirmation()).toList();
      for (String tag : hasUnassignedLoss ? TAGS : List.<String>of()) {
        long survivingValue =
            survivors.stream()
                .mapToLong(survivor -> readRetainedValue(survivor, tag, lostOwnership))
                .max()
                .orElse(0);
        minValues.computeIfPresent(tag, (_, value) -> Math.min(value, survivingValue));
      }
      if (survivors.stream()
          .noneMatch(each ->
              files.getLast().contains(each.id)
                  && each.getOwnership().ballotState().hasAssignment())) {
        // No log needs to have the version floor.
        lastVersions.clear();
      }
    }

    /**
     * Returns the value in the rows that {@code group} owns or has released and the forced group
     * had not acquired, or 0.
     */
    private static long readRetainedValue(Group group, String tag, SlotOwnership lostOwnership) {
      SlotOwnership own = group.getOwnership();
      SlotSet slots = SteppedCluster.getSlotOfTag(tag);
      if (!own.getOwnedSlots().intersects(slots)
          && own.listMoves(slots).stream()
              .noneMatch(move ->
                  move.step() == SlotMove.Step.RELEASED
                      && move.epoch().isAfter(lostOwnership.getHighestEpoch(slots)))) {
        return 0;
      }
      byte[] row = group.replica.store.getRows().get(RowKeys.forRecord(tag.getBytes(US_ASCII)));
      return row == null
          ? 0
          : Long.parseLong(new String(row, row.length - VALUE_LENGTH, VALUE_LENGTH, US_ASCII));
    }

    private void checkAndWriteKey(String tag) {
      for (Group group : cluster.groups) {
        if (!group
            .getOwnership()
            .getConfirmedSlots()
            .intersects(SteppedCluster.getSlotOfTag(tag))) {
          continue;
        }
        SteppedConnection connection =
            group.replica.start(
                "GET " + tag, "SET %s %06d".formatted(tag, ++lastValue), "RJ.VERSION " + tag);
        // A write that a freeze holds would otherwise overwrite later ones.
        cluster.runUntil(() -> connection.getReplies().size() == 3);
        List<String> replies = connection.getReplies();
        if (replies.get(1).equals("OK") && replies.get(2).matches("\\d+")) {
          long value = replies.getFirst().matches("\\d+") ? Long.parseLong(replies.getFirst()) : 0;
          assertThat(value)
              .as("the value of %s", tag)
              .isGreaterThanOrEqualTo(minValues.getOrDefault(tag, 0L));
          long version = Long.parseLong(replies.get(2));
          assertThat(version)
              .as("the version of %s", tag)
              .isGreaterThan(lastVersions.getOrDefault(tag, 0L));
          minValues.put(tag, lastValue);
          lastVersions.put(tag, version);
        }
      }
    }

    /** Returns the slots that have a confirmed owner. */
    private SlotSet checkOwners() {
      SlotSet ownedSlots = SlotSet.EMPTY;
      for (Group group : cluster.groups) {
        group.replica.applyLog();
        SlotSet slots = group.getOwnership().getConfirmedSlots();
        assertThat(ownedSlots.intersect(slots))
            .as("the slots with two owners")
            .isEqualTo(SlotSet.EMPTY);
        ownedSlots = ownedSlots.union(slots);
      }
      return ownedSlots;
    }

    private int drawLostCount(List<DataEntry> log) {
      return Math.min(log.size(), random.nextInt(1 << random.nextInt(1, 7)));
    }

    private <T> T drawElement(List<T> elements) {
      return elements.get(random.nextInt(elements.size()));
    }
  }
}
