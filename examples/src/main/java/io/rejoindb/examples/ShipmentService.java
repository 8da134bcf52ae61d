package io.rejoindb.examples;

import io.rejoindb.client.Command;
import io.rejoindb.client.Commands;
import io.rejoindb.client.Comparison;
import io.rejoindb.client.Condition;
import io.rejoindb.client.Range;
import io.rejoindb.client.RejoinClient;
import io.rejoindb.client.Transaction;
import io.rejoindb.client.TransactionResult;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.OptionalLong;

/** Truck capacity and shipment events. */
final class ShipmentService {
  private static final String CAPACITY = "capacity";

  private final RejoinClient client;

  ShipmentService(RejoinClient client) {
    this.client = client;
  }

  void registerTruck(String truckId, long capacity) {
    client.execute(
        Commands.setTextFields(getTruckKey(truckId), Map.of(CAPACITY, Long.toString(capacity))));
  }

  /**
   * Books {@code weight} if the truck has that much capacity, and returns what then remains.
   *
   * <p>The client already makes its own retries exactly-once. With {@code bookingId} as the token,
   * a repeated call also is, even from another process after a crash.
   */
  OptionalLong bookCapacity(String truckId, long weight, String bookingId) {
    String truck = getTruckKey(truckId);
    Command<Long> subtract = Commands.incrementField(truck, CAPACITY, -weight);
    Transaction transaction =
        new Transaction()
            .require(Condition.hasField(truck, CAPACITY, Comparison.GE, weight))
            .add(subtract);
    TransactionResult result = client.execute(transaction.build().withToken(bookingId));
    return result.isApplied() ? OptionalLong.of(result.getResult(subtract)) : OptionalLong.empty();
  }

  /** Records an event. A shipment has at most one per millisecond. */
  void addEvent(String shipmentId, Instant time, String description) {
    String key =
        String.format(Locale.ROOT, "%s%015d", getEventPrefix(shipmentId), time.toEpochMilli());
    client.execute(Commands.set(key, description));
  }

  /** Returns up to {@code limit} events, newest first, from one consistent state. */
  List<String> listLatestEvents(String shipmentId, int limit) {
    Range range = Range.ofPrefix(getEventPrefix(shipmentId)).descending().limit(limit);
    return client.execute(Commands.getRange(range)).records().stream()
        .map(event -> event.asString().getText())
        .toList();
  }

  private static String getTruckKey(String truckId) {
    return "{truck:" + truckId + "}";
  }

  private static String getEventPrefix(String shipmentId) {
    return "{shipment:" + shipmentId + "}:event:";
  }
}
