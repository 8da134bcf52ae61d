package io.rejoindb.simulation.client;

import static io.rejoindb.simulation.kernel.EventLoop.MILLISECOND;
import static io.rejoindb.simulation.kernel.EventLoop.SECOND;
import static java.util.Objects.requireNonNull;

import io.rejoindb.consensus.model.GroupFormat;
import io.rejoindb.records.keyspace.KeyspaceReader;
import io.rejoindb.records.keyspace.ReadTime;
import io.rejoindb.records.keyspace.SlotRows;
import io.rejoindb.simulation.history.HistoryChecker;
import io.rejoindb.simulation.history.Operation.Content;
import io.rejoindb.simulation.host.Cluster;
import io.rejoindb.simulation.host.CoreHost;
import io.rejoindb.simulation.host.ProcessClocks;
import io.rejoindb.simulation.host.ReplicaProcess;
import io.rejoindb.simulation.kernel.EventLoop;
import io.rejoindb.simulation.kernel.Violation;
import io.rejoindb.simulation.model.ModelState;
import io.rejoindb.simulation.serving.ServingHost;
import io.rejoindb.simulation.serving.ServingHosts;
import io.rejoindb.store.RowFamily;
import io.rejoindb.store.memory.MemoryRowStore;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;

/** What must become true once the faults and the load have ended. */
final class FinalChecks {
  private static final long TIMEOUT = 60 * SECOND;
  private static final long POLL_INTERVAL = 10 * MILLISECOND;

  private static final List<RowFamily> RECORD_FAMILIES =
      List.of(
          RowFamily.RECORD,
          RowFamily.FIELD,
          RowFamily.CHUNKED_FIELD,
          RowFamily.RANK_NODE,
          RowFamily.CHUNK,
          RowFamily.EXPIRY);

  private final Cluster cluster;
  private final EventLoop loop;
  private final ServingHosts hosts;
  private final HistoryChecker checker;
  private final Function<ReplicaProcess, ClientConnection> connector;

  FinalChecks(
      Cluster cluster,
      ServingHosts hosts,
      HistoryChecker checker,
      Function<ReplicaProcess, ClientConnection> connector) {
    this.cluster = cluster;
    this.hosts = hosts;
    this.checker = checker;
    this.connector = connector;
    loop = cluster.getEnvironment().loop();
  }

  void requireReplies(List<ClientConnection> connections) {
    for (ClientConnection connection : connections) {
      for (int count; (count = connection.listPendingOperations().size()) > 0; ) {
        int pendingCount = count;
        if (!loop.runUntil(
            () -> connection.listPendingOperations().size() < pendingCount, TIMEOUT)) {
          throw new Violation(
              "EveryRequestIsAnswered",
              connection.listPendingOperations().getFirst() + " gets no reply");
        }
      }
    }
  }

  void requireFinishedUpgrade() {
    waitUntilLeaderPasses(
        "MigrationFinishes",
        leader -> {
          MemoryRowStore rows = leader.getStorage().getRows();
          if (!rows.getFormat().equals(GroupFormat.LATEST)) {
            hosts.getHost(leader.getProcess()).requestFormat(GroupFormat.LATEST);
          }
          return SlotRows.canTransferSlots(rows.getLatestRows());
        });
  }

  /** Reads every record, and deletes them all, after which no row may be left. */
  void requireConsistentStore() {
    waitUntilLeaderPasses(
        "ExpiredKeysAreDeleted",
        leader -> {
          ModelState state =
              checker.getCommittedState(requireNonNull(leader.getSession()).history().id());
          return countRows(leader, RowFamily.RECORD)
              == state.expireKeys(ProcessClocks.getCorrectMillis(loop)).listKeys().size();
        });
    waitUntilLeaderPasses(
        "DeletedRecordsLeaveNoRows",
        leader ->
            tryReadAndDeleteRecords(leader)
                && RECORD_FAMILIES.stream().allMatch(family -> countRows(leader, family) == 0)
                && !hasRowOfMove(leader)
                && new KeyspaceReader(
                            leader.getStorage().getRows().getLatestRows(), new ReadTime(() -> null))
                        .getKeyCount()
                    == 0);
  }

  void requireReleasedResources() {
    waitUntilLeaderPasses(
        "ResourcesAreReleased",
        _ -> hosts.listHosts().stream().allMatch(ServingHost::hasReleasedResources));
    hosts.listHosts().forEach(ServingHost::recordTotals);
  }

  /** Returns true if no record was left. */
  private boolean tryReadAndDeleteRecords(CoreHost leader) {
    List<Content> contents = new ArrayList<>();
    for (String key :
        checker.getCommittedState(requireNonNull(leader.getSession()).history().id()).listKeys()) {
      contents.add(Content.ofCommand(List.of("RJ.GET", key), false));
      // The missing key tells this attempt from earlier ones.
      contents.add(Content.ofCommand(List.of("DEL", key, key + loop.getEventCount()), true));
    }
    if (contents.isEmpty()) {
      return true;
    }
    ClientConnection connection = connector.apply(leader.getProcess());
    connection.sendPipeline(contents);
    requireReplies(List.of(connection));
    connection.close();
    return false;
  }

  private void waitUntilLeaderPasses(String invariant, Predicate<CoreHost> check) {
    long deadline = loop.getTime() + TIMEOUT;
    while (cluster.listServingCores().stream().limit(1).noneMatch(check)) {
      if (loop.getTime() > deadline) {
        throw new Violation(
            invariant, "does not hold " + TIMEOUT / SECOND + " s after the load has ended");
      }
      loop.runFor(POLL_INTERVAL);
    }
  }

  /** Only such a metadata row has an id in its key. */
  private static boolean hasRowOfMove(CoreHost core) {
    return core.getStorage().getRows().getRows().keySet().stream()
        .anyMatch(key ->
            key.bytes()[0] == RowFamily.METADATA.getPrefix()
                && key.bytes().length > 2 * Long.BYTES);
  }

  private static int countRows(CoreHost core, RowFamily family) {
    return core.getStorage()
        .getRows()
        .getRows()
        .subMap(family.getRange().start(), family.getRange().end())
        .size();
  }
}
