package io.rejoindb.frontend.command;

import io.rejoindb.admin.protocol.SlotUsageReport.SlotUsage;
import io.rejoindb.config.SlotMap;
import io.rejoindb.connection.command.Errors;
import io.rejoindb.connection.command.LocalArguments;
import io.rejoindb.connection.session.Exchange;
import io.rejoindb.frontend.diagnostics.SlotStatistics;
import io.rejoindb.frontend.state.ClientState;
import io.rejoindb.frontend.state.FrontendContext;
import io.rejoindb.records.keyspace.SlotSizes;
import io.rejoindb.resp.HashSlots;
import io.rejoindb.resp.Reply;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** {@code CLUSTER SLOT-STATS}, for the slots of this process's group. */
public final class SlotStatsCommand {
  private record Metric(String name, ToLongFunction<SlotUsage> getter) {}

  private static final List<Metric> METRICS =
      List.of(
          new Metric("requests", SlotUsage::requestCount),
          new Metric("writes", SlotUsage::writeCount),
          new Metric("network-bytes-in", SlotUsage::inputBytes),
          new Metric("key-count", SlotUsage::keyCount),
          new Metric("size-bytes", SlotUsage::sizeBytes));
  private static final List<String> METRIC_NAMES = METRICS.stream().map(Metric::name).toList();

  private SlotStatsCommand() {}

  public static Exchange executeCommand(ClientState client, LocalArguments arguments) {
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
        Comparator.comparingInt(SlotUsage::slot),
        HashSlots.SLOT_COUNT);
  }

  private static Exchange executeOrderBy(ClientState client, LocalArguments arguments) {
    int metricIndex = METRIC_NAMES.indexOf(arguments.getKeyword(3));
    if (metricIndex < 0) {
      return Exchange.ofReply(
          Reply.error(
              "ERR the metric of ORDERBY must be one of " + String.join(", ", METRIC_NAMES)));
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
    Comparator<SlotUsage> order = Comparator.comparingLong(METRICS.get(metricIndex).getter());
    return listSlots(
        client,
        IntStream.range(0, HashSlots.SLOT_COUNT),
        isAscending ? order : order.reversed(),
        limit);
  }

  private static Exchange listSlots(
      ClientState client, IntStream slots, Comparator<SlotUsage> order, long limit) {
    return client
        .getContext()
        .connections()
        .sessions()
        .startReport(
            client.getSession(),
            client.getContext().replica().fetchSlotSizes(),
            sizes ->
                Reply.array(
                    listUsage(client.getContext(), slots, sizes)
                        .sorted(order)
                        .limit(limit)
                        .map(SlotStatsCommand::formatRow)
                        .toList()));
  }

  /** Returns the usage of those of {@code slots} that this process's group owns. */
  public static Stream<SlotUsage> listUsage(
      FrontendContext context, IntStream slots, SlotSizes sizes) {
    SlotMap slotMap = context.topology().getSlotMap();
    return slots
        .filter(slot -> slotMap.getOwner(slot).equals(context.topology().getOwnGroup()))
        .mapToObj(slot -> {
          SlotStatistics.Traffic traffic =
              context.diagnostics().getSlotStatistics().getTraffic(slot);
          return new SlotUsage(
              slot,
              traffic.requestCount(),
              traffic.writeCount(),
              traffic.inputBytes(),
              sizes.getKeyCount(slot),
              sizes.getSizeBytes(slot));
        });
  }

  private static Reply formatRow(SlotUsage row) {
    List<Reply> fields = new ArrayList<>();
    for (Metric metric : METRICS) {
      fields.add(Reply.bulk(metric.name()));
      fields.add(Reply.integer(metric.getter().applyAsLong(row)));
    }
    return Reply.array(Reply.integer(row.slot()), Reply.map(fields));
  }
}
