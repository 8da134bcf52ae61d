package io.rejoindb.examples;

import io.rejoindb.client.Commands;
import io.rejoindb.client.Condition;
import io.rejoindb.client.Range;
import io.rejoindb.client.RejoinClient;
import io.rejoindb.client.StoredRecord;
import io.rejoindb.client.Transaction;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Orders. All keys of one order share the tag {@code {order:ID}}, so one transaction can change its
 * header, its lines and its outbox.
 */
final class OrderService {
  private final RejoinClient client;

  /** An order's state, and the version that {@link #advanceOrder} requires to be unchanged. */
  record Order(String id, String state, long version) {}

  OrderService(RejoinClient client) {
    this.client = client;
  }

  /** Creates the order with its lines and an outbox row. Returns false if it already exists. */
  boolean createOrder(String id, String customer, List<String> lines) {
    String header = getHeaderKey(id);
    Transaction transaction =
        new Transaction()
            .require(Condition.isMissing(header))
            .add(Commands.setTextFields(header, Map.of("customer", customer, "state", "created")))
            .add(Commands.set(getOutboxKey(id, 0), "created"));
    for (int index = 0; index < lines.size(); index++) {
      transaction.add(
          Commands.set(
              String.format(Locale.ROOT, "%s:line:%04d", header, index), lines.get(index)));
    }
    return client.execute(transaction.build()).isApplied();
  }

  Optional<Order> findOrder(String id) {
    return client
        .execute(Commands.getRecord(getHeaderKey(id)))
        .map(header ->
            new Order(id, header.asHash().getText("state").orElseThrow(), header.version()));
  }

  List<String> listLines(String id) {
    return client
        .streamRange(Range.ofPrefix(getHeaderKey(id) + ":line:"))
        .map(line -> line.asString().getText())
        .toList();
  }

  /** The index of {@link OrderSearch} changes in the same commit. */
  void shipOrder(String id, String trackingNumber, Instant deadline) {
    client.execute(
        Commands.setTextFields(
            getHeaderKey(id),
            Map.of(
                "state",
                "shipped",
                "tracking",
                trackingNumber,
                "deadline",
                Long.toString(deadline.toEpochMilli()))));
  }

  /** Changes the state and announces it. Returns false if the order changed since it was read. */
  boolean advanceOrder(Order order, String newState) {
    String header = getHeaderKey(order.id());
    Transaction transaction =
        new Transaction()
            .require(Condition.hasVersion(header, order.version()))
            .add(Commands.setTextFields(header, Map.of("state", newState)))
            .add(Commands.set(getOutboxKey(order.id(), order.version()), newState));
    return client.execute(transaction.build()).isApplied();
  }

  /** Passes each outbox row to {@code publisher} at least once, in order, and deletes it. */
  void drainOutbox(String id, Consumer<String> publisher) {
    Range outbox = Range.ofPrefix(getHeaderKey(id) + ":outbox:");
    for (StoredRecord row : client.streamRange(outbox).toList()) {
      publisher.accept(row.asString().getText());
      client.execute(Commands.delete(row.key()));
    }
  }

  private static String getHeaderKey(String id) {
    return "{order:" + id + "}";
  }

  /** Keys sort bytewise, so numbers in them are padded to a fixed width. */
  private static String getOutboxKey(String id, long previousVersion) {
    return String.format(Locale.ROOT, "%s:outbox:%019d", getHeaderKey(id), previousVersion);
  }
}
