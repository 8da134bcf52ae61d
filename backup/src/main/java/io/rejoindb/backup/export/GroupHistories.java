package io.rejoindb.backup.export;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.rejoindb.admin.AdminException;
import io.rejoindb.admin.Poller;
import io.rejoindb.client.Command;
import io.rejoindb.client.RejoinClient;
import io.rejoindb.config.SlotEpoch;
import io.rejoindb.config.SlotSet;
import io.rejoindb.resp.Reply;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The history of each group that owns some slots. {@code force-recover} starts a new history, which
 * may lack acknowledged writes, and the client accepts that without an error.
 *
 * @param ballotNumber the latest ballot that has assigned one of the slots after a forced recovery,
 *     or 0. It shows the recovery of a group that owned none of them before. Release 0.3.0 did not
 *     save it.
 * @param recovery describes a forced recovery since the first observation, if there was one
 */
record GroupHistories(
    Map<Integer, String> historyIdByGroup,
    @Nullable Integer ballotNumber,
    @Nullable String recovery) {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final int GROUP_INDEX = 1;
  private static final int HISTORY_INDEX = 2;
  private static final int SLOTS_INDEX = 5;
  private static final Pattern SERVED_RANGE = Pattern.compile("([\\d-]+):(\\d+)");

  GroupHistories {
    historyIdByGroup = Map.copyOf(historyIdByGroup);
  }

  /** Sends {@code RJ.WATERMARK} to each owner of {@code slots}. */
  static GroupHistories fetchHistories(RejoinClient client, SlotSet slots) {
    Map<Integer, String> historyIdByGroup = new TreeMap<>();
    int ballotNumber = 0;
    BitSet remainingSlots = slots.toBits();
    Poller poller = new Poller(TIMEOUT, _ -> {});
    for (int slot; (slot = remainingSlots.nextSetBit(0)) >= 0; ) {
      // Any member answers RJ.WATERMARK, so a read of the slot finds its leader first.
      var _ = readAtSlot(client, "DBSIZE", slot);
      List<Reply> fields = ((Reply.Array) readAtSlot(client, "RJ.WATERMARK", slot)).elements();
      SlotSet servedSlots = SlotSet.EMPTY;
      for (Matcher range = SERVED_RANGE.matcher(((Reply.Bulk) fields.get(SLOTS_INDEX)).toText());
          range.find(); ) {
        SlotSet rangeSlots = SlotSet.parse(range.group(1));
        SlotEpoch epoch = SlotEpoch.fromLong(Long.parseLong(range.group(2)));
        servedSlots = servedSlots.union(rangeSlots);
        if (epoch.isAssigned() && rangeSlots.intersects(slots)) {
          ballotNumber = Math.max(ballotNumber, epoch.ballotNumber());
        }
      }
      if (servedSlots.contains(slot)) {
        // The mark of the last entry follows the id, after a dot.
        historyIdByGroup.put(
            (int) ((Reply.Int) fields.get(GROUP_INDEX)).value(),
            ((Reply.Bulk) fields.get(HISTORY_INDEX)).toText().replaceAll("\\..*", ""));
        remainingSlots.andNot(servedSlots.toBits());
      } else {
        poller.waitFor("a leader that serves slot " + slot);
      }
    }
    return new GroupHistories(historyIdByGroup, ballotNumber, null);
  }

  private static Reply readAtSlot(RejoinClient client, String commandName, int slot) {
    return client.execute(Command.read(commandName.getBytes(UTF_8)).withSlot(slot));
  }

  /** Returns {@code later}, with any forced recovery that precedes it. */
  GroupHistories advanceTo(GroupHistories later) {
    return new GroupHistories(
        later.historyIdByGroup,
        later.ballotNumber,
        recovery != null ? recovery : findRecovery(later));
  }

  private @Nullable String findRecovery(GroupHistories later) {
    for (Map.Entry<Integer, String> entry : new TreeMap<>(historyIdByGroup).entrySet()) {
      String historyId = entry.getValue();
      if (!later.historyIdByGroup.getOrDefault(entry.getKey(), historyId).equals(historyId)) {
        return "group %d was force-recovered".formatted(entry.getKey());
      }
    }
    return ballotNumber != null && later.ballotNumber != null && later.ballotNumber > ballotNumber
        ? "a group to which slots had moved was force-recovered"
        : null;
  }

  /** Throws {@link AdminException} if there was a forced recovery. */
  void checkNoRecovery(String remedy) {
    if (recovery != null) {
      throw new AdminException(
          "%s since the first write, and may have lost records; %s".formatted(recovery, remedy));
    }
  }
}
