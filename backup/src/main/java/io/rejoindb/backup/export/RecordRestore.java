package io.rejoindb.backup.export;

import io.rejoindb.admin.AdminClient;
import io.rejoindb.admin.Parallel;
import io.rejoindb.admin.Poller;
import io.rejoindb.admin.slots.OwnershipSurvey;
import io.rejoindb.backup.point.RestorePoint;
import io.rejoindb.backup.restore.RestoredStore;
import io.rejoindb.client.Command;
import io.rejoindb.client.RejoinClient;
import io.rejoindb.config.SlotOwnership;
import io.rejoindb.config.SlotSet;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.resp.HashSlots;
import io.rejoindb.resp.Reply;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Writes the selected records of a restore point into a live cluster.
 *
 * @param admin null to keep the live keys that the point lacks
 */
public record RecordRestore(
    RejoinClient client,
    @Nullable AdminClient admin,
    RecordSelection selection,
    RecordWriter.Options options,
    Path workDirectory) {
  private static final Duration SURVEY_TIMEOUT = Duration.ofMinutes(2);
  private static final int SCAN_PAGE_SIZE = 500;

  public WriteCounts restoreRecords(RestorePoint requestedPoint) throws IOException {
    RestorePoint point = selection.alignPoint(requestedPoint);
    options.progress().accept("Restoring from " + point.describeState());
    List<GroupId> groups = selection.listGroups(point);
    if (groups.size() > 1) {
      // No group is written unless all can be. The work directory may lack room to keep them open.
      var _ = Parallel.map(groups, options.parallelism(), group -> checkGroup(point, group));
    }
    SlotSet slots = selection.getSlots().intersect(point.findSlots(groups));
    GroupHistories histories = GroupHistories.fetchHistories(client, slots);
    try (RecoveryMonitor monitor = new RecoveryMonitor(client, slots, histories)) {
      List<WriteCounts> counts =
          Parallel.map(groups, options.parallelism(), group -> restoreGroup(point, group));
      monitor.fetchHistories().checkNoRecovery("run the command again");
      return WriteCounts.sum(counts);
    }
  }

  private GroupId checkGroup(RestorePoint point, GroupId group) {
    try (RestoredStore store = RestoredStore.open(point, group, workDirectory)) {
      checkStore(store);
      return group;
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  /** Throws if the records cannot be read, or the other keys cannot be found for deletion. */
  private void checkStore(RestoredStore store) {
    store.checkComplete();
    if (admin != null) {
      var _ = findLiveOwners(admin, store);
    }
  }

  private WriteCounts restoreGroup(RestorePoint point, GroupId group) {
    try (RestoredStore store = RestoredStore.open(point, group, workDirectory)) {
      checkStore(store);
      RecordWriter writer = new RecordWriter(client, options);
      store.scanRecords(selection.getSlots(), selection.getPrefixBytes(), writer::addPart);
      WriteCounts counts = writer.flush();
      if (admin != null) {
        // A scan can miss the keys of a slot that moves meanwhile.
        List<SlotOwnership> scannedOwners = List.of();
        List<SlotOwnership> owners = findLiveOwners(admin, store);
        while (!owners.equals(scannedOwners)) {
          owners.forEach(owner -> deleteOtherKeys(owner, store, writer));
          counts = writer.flush();
          scannedOwners = owners;
          owners = findLiveOwners(admin, store);
        }
      }
      options.progress().accept("Restored the records of group " + group);
      return counts;
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  private List<SlotOwnership> findLiveOwners(AdminClient admin, RestoredStore store) {
    return OwnershipSurvey.waitForOwners(
        admin, getSelectedSlots(store), new Poller(SURVEY_TIMEOUT, options.progress()));
  }

  private SlotSet getSelectedSlots(RestoredStore store) {
    return store.getOwnedSlots().intersect(selection.getSlots());
  }

  /** Deletes the selected keys that {@code owner} has and {@code store} lacks. */
  private void deleteOtherKeys(SlotOwnership owner, RestoredStore store, RecordWriter writer) {
    // Only the selected slots are known to have no second owner.
    int routingSlot =
        owner.getOwnedSlots().intersect(getSelectedSlots(store)).ranges().getFirst().first();
    String pattern = selection.prefix().replaceAll("[*?\\[\\]\\\\]", "\\\\$0") + "*";
    String cursor = "0";
    do {
      byte[][] arguments =
          RecordWriter.encodeWords(
              List.of("SCAN", cursor, "MATCH", pattern, "COUNT", SCAN_PAGE_SIZE));
      List<Reply> page =
          ((Reply.Array) client.execute(Command.read(arguments).withSlot(routingSlot))).elements();
      cursor = ((Reply.Bulk) page.getFirst()).toText();
      for (Reply element : ((Reply.Array) page.getLast()).elements()) {
        byte[] key = ((Reply.Bulk) element).toBytes();
        if (store.getOwnedSlots().contains(HashSlots.computeSlot(key)) && !store.containsKey(key)) {
          writer.deleteKey(key);
        }
      }
    } while (!cursor.equals("0"));
  }
}
