package io.rejoindb.backup.export;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.rejoindb.admin.AdminException;
import io.rejoindb.admin.Poller;
import io.rejoindb.client.Command;
import io.rejoindb.client.RejoinClient;
import io.rejoindb.config.SlotSet;
import io.rejoindb.resp.Reply;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The history of each group that owns some slots. {@code force-recover} starts a new history, which
 * may lack acknowledged writes, and the client accepts that without an error.
 */
record GroupHistories(Map<Integer, String> historyIdByGroup) {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final int GROUP_INDEX = 1;
  private static final int HISTORY_INDEX = 2;
  private static final int SLOTS_INDEX = 5;

  GroupHistories {
    historyIdByGroup = Map.copyOf(historyIdByGroup);
  }

  /** Sends {@code RJ.WATERMARK} to each owner of {@code slots}. */
  static GroupHistories fetchHistories(RejoinClient client, SlotSet slots) {
    Map<Integer, String> historyIdByGroup = new TreeMap<>();
    BitSet remainingSlots = slots.toBits();
    Poller poller = new Poller(TIMEOUT, _ -> {});
    for (int slot; (slot = remainingSlots.nextSetBit(0)) >= 0; ) {
      // Any member answers RJ.WATERMARK, so a read of the slot finds its leader first.
      var _ = readAtSlot(client, "DBSIZE", slot);
      List<Reply> fields = ((Reply.Array) readAtSlot(client, "RJ.WATERMARK", slot)).elements();
      String ranges = ((Reply.Bulk) fields.get(SLOTS_INDEX)).toText().replaceAll(":[^,]*", "");
      SlotSet servedSlots = ranges.isEmpty() ? SlotSet.EMPTY : SlotSet.parse(ranges);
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
    return new GroupHistories(historyIdByGroup);
  }

  private static Reply readAtSlot(RejoinClient client, String commandName, int slot) {
    return client.execute(Command.read(commandName.getBytes(UTF_8)).withSlot(slot));
  }

  /** Throws {@link AdminException} if a group has another history in {@code later}. */
  void checkUnchanged(GroupHistories later, String remedy) {
    new TreeMap<>(historyIdByGroup)
        .forEach((group, historyId) -> {
          if (!later.historyIdByGroup.getOrDefault(group, historyId).equals(historyId)) {
            throw new AdminException(
                "group %d was force-recovered since the first write, and may have lost records; %s"
                    .formatted(group, remedy));
          }
        });
  }
}
