package io.rejoindb.server.frontend;

import io.rejoindb.config.SlotMap;
import io.rejoindb.resp.HashSlots;
import io.rejoindb.resp.Reply;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/** {@code CLUSTER SLOT-STATS}, for the slots of this process's group. */
final class SlotStatsCommand {
  private record Row(int slot, SlotStatistics.Traffic traffic) {}

  private SlotStatsCommand() {}

  static Exchange executeCommand(ClientState client, LocalArguments arguments) {
    if (arguments.getKeyword(2).equals("slotsrange") && arguments.getCount() == 5) {
      return executeSlotsRange(
          client, arguments.parseLong(3).orElse(-1), arguments.parseLong(4).orElse(-1));
    }
    return arguments.getKeyword(2).equals("orderby")
        ? executeOrderBy(client, arguments)
        : Exchange.ofReply(Errors.SYNTAX);
  }

  private static Exchange executeSlotsRange(ClientState client, long firstSlot, long lastSlot) {
    if (firstSlot < 0 || firstSlot > lastSlot || lastSlot >= HashSlots.SLOT_COUNT) {
      return Exchange.ofReply(Reply.error("ERR Invalid or out of range slot"));
    }
    return listSlots(
        client,
        IntStream.rangeClosed((int) firstSlot, (int) lastSlot),
        Comparator.comparingInt(Row::slot),
        HashSlots.SLOT_COUNT);
  }

  private static Exchange executeOrderBy(ClientState client, LocalArguments arguments) {
    int metricIndex = SlotStatistics.METRIC_NAMES.indexOf(arguments.getKeyword(3));
    if (metricIndex < 0) {
      return Exchange.ofReply(
          Reply.error(
              "ERR the metric of ORDERBY must be one of "
                  + String.join(", ", SlotStatistics.METRIC_NAMES)));
    }
    long limit = HashSlots.SLOT_COUNT;
    boolean isAscending = false;
    int index = 4;
    while (index < arguments.getCount()) {
      String option = arguments.getKeyword(index++);
      if (option.equals("limit") && index < arguments.getCount()) {
        limit = arguments.parseLong(index++).orElse(0);
      } else if (option.equals("asc") || option.equals("desc")) {
        isAscending = option.equals("asc");
      } else {
        return Exchange.ofReply(Errors.SYNTAX);
      }
    }
    if (limit < 1 || limit > HashSlots.SLOT_COUNT) {
      return Exchange.ofReply(
          Reply.error("ERR LIMIT must be between 1 and " + HashSlots.SLOT_COUNT));
    }
    Comparator<Row> order = Comparator.comparingLong(row -> row.traffic().getMetric(metricIndex));
    return listSlots(
        client,
        IntStream.range(0, HashSlots.SLOT_COUNT),
        isAscending ? order : order.reversed(),
        limit);
  }

  private static Exchange listSlots(
      ClientState client, IntStream slots, Comparator<Row> order, long limit) {
    var topology = client.context.topology();
    SlotMap slotMap = topology.getSlotMap();
    Diagnostics diagnostics = client.context.diagnostics();
    return diagnostics.startReport(
        client,
        () ->
            Reply.array(
                slots
                    .filter(slot -> slotMap.getOwner(slot).equals(topology.getOwnGroup()))
                    .mapToObj(slot -> new Row(slot, diagnostics.slotStatistics.getTraffic(slot)))
                    .sorted(order)
                    .limit(limit)
                    .map(SlotStatsCommand::formatRow)
                    .toList()));
  }

  private static Reply formatRow(Row row) {
    List<Reply> fields = new ArrayList<>();
    for (int index = 0; index < SlotStatistics.METRIC_NAMES.size(); index++) {
      fields.add(Reply.bulk(SlotStatistics.METRIC_NAMES.get(index)));
      fields.add(Reply.integer(row.traffic().getMetric(index)));
    }
    return Reply.array(Reply.integer(row.slot()), Reply.map(fields));
  }
}
