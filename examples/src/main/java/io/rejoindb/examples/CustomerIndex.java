package io.rejoindb.examples;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.rejoindb.client.ChangeFeed;
import io.rejoindb.client.RejoinClient;
import io.rejoindb.resp.HashSlots;
import io.rejoindb.resp.feed.Change;
import io.rejoindb.resp.feed.HashField;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;

/** A secondary index of the orders by customer, which the change feed keeps up to date. */
final class CustomerIndex implements AutoCloseable {
  private static final Pattern HEADER_KEY = Pattern.compile("\\{order:[^}]*}");

  private final ChangeFeed feed;
  private final Map<String, String> customersByOrder = new HashMap<>();
  private final Map<String, Set<String>> ordersByCustomer = new HashMap<>();

  /**
   * A durable index would save {@code feed.getCursor()} with its rows, and call {@code resumeFeed}.
   */
  CustomerIndex(RejoinClient client) throws InterruptedException {
    feed = client.openFeed(ChangeFeed.Start.EXISTING);
  }

  /**
   * Returns the keys of the customer's orders, including all that were created before this call.
   */
  Set<String> listOrders(String customer) throws InterruptedException {
    for (long startNanos = System.nanoTime(); !feed.hasReached(startNanos); ) {
      feed.poll(Duration.ofMillis(10))
          .forEach(transaction -> transaction.changes().forEach(this::applyChange));
    }
    return Set.copyOf(ordersByCustomer.getOrDefault(customer, Set.of()));
  }

  @Override
  public void close() {
    feed.close();
  }

  private void applyChange(Change change) {
    switch (change) {
      case Change.HashWrite write when HEADER_KEY.matcher(toText(write.key())).matches() -> {
        for (HashField field : write.fields()) {
          if (toText(field.name()).equals("customer")) {
            addOrder(toText(write.key()), toText(field.value()));
          }
        }
      }
      case Change.Deletion deletion -> removeOrder(toText(deletion.key()));
      case Change.Flush flush ->
          List.copyOf(customersByOrder.keySet()).stream()
              .filter(order -> flush.slots().get(HashSlots.computeSlot(order.getBytes(UTF_8))))
              .forEach(this::removeOrder);
      default -> {}
    }
  }

  private void addOrder(String order, String customer) {
    removeOrder(order);
    customersByOrder.put(order, customer);
    ordersByCustomer.computeIfAbsent(customer, _ -> new HashSet<>()).add(order);
  }

  private void removeOrder(String order) {
    ordersByCustomer.computeIfPresent(
        customersByOrder.remove(order),
        (_, orders) -> orders.remove(order) && orders.isEmpty() ? null : orders);
  }

  private static String toText(byte[] bytes) {
    return new String(bytes, UTF_8);
  }
}
