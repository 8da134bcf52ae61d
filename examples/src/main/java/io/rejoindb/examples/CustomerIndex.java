package io.rejoindb.examples;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.rejoindb.client.ChangeFeed;
import io.rejoindb.client.RejoinClient;
import io.rejoindb.resp.HashSlots;
import io.rejoindb.resp.feed.Change;
import io.rejoindb.resp.feed.HashField;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;

/** A secondary index of the orders by customer, which the change feed keeps up to date. */
final class CustomerIndex implements AutoCloseable {
  private static final Pattern HEADER_KEY = Pattern.compile("\\{order:[^}]*}");
  private static final byte[] CUSTOMER_FIELD = "customer".getBytes(UTF_8);

  private final ChangeFeed feed;
  private final Entries entries = new Entries();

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
          .forEach(transaction -> entries.applyTransaction(transaction.changes()));
    }
    return entries.listOrders(customer);
  }

  @Override
  public void close() {
    feed.close();
  }

  /** The hashes that have a customer. Any of them can become an order by {@code RENAME}. */
  static final class Entries {
    private final Map<String, String> customersByKey = new HashMap<>();
    private final Map<String, Set<String>> ordersByCustomer = new HashMap<>();

    Set<String> listOrders(String customer) {
      return Set.copyOf(ordersByCustomer.getOrDefault(customer, Set.of()));
    }

    void applyTransaction(List<Change> changes) {
      // A patch builds on a value from before the transaction, which may delete that key.
      Map<String, String> writtenCustomers = new HashMap<>();
      for (Change change : changes) {
        if (change instanceof Change.HashWrite write) {
          findCustomer(write).ifPresent(name -> writtenCustomers.put(toKey(write.key()), name));
        }
      }
      changes.forEach(this::removeReplacedKeys);
      writtenCustomers.forEach(this::addKey);
    }

    private Optional<String> findCustomer(Change.HashWrite write) {
      for (HashField field : write.fields()) {
        if (Arrays.equals(field.name(), CUSTOMER_FIELD)) {
          return Optional.of(new String(field.value(), UTF_8));
        }
      }
      return write.removedNames().stream().anyMatch(name -> Arrays.equals(name, CUSTOMER_FIELD))
          ? Optional.empty()
          : Optional.ofNullable(write.baseKey()).map(base -> customersByKey.get(toKey(base)));
    }

    private void removeReplacedKeys(Change change) {
      switch (change) {
        case Change.Write write -> removeKey(toKey(write.key()));
        case Change.Deletion deletion -> removeKey(toKey(deletion.key()));
        case Change.Flush flush ->
            List.copyOf(customersByKey.keySet()).stream()
                .filter(key -> flush.slots().get(HashSlots.computeSlot(key.getBytes(ISO_8859_1))))
                .forEach(this::removeKey);
        default -> {}
      }
    }

    private void addKey(String key, String customer) {
      customersByKey.put(key, customer);
      if (HEADER_KEY.matcher(key).matches()) {
        ordersByCustomer.computeIfAbsent(customer, _ -> new HashSet<>()).add(toText(key));
      }
    }

    private void removeKey(String key) {
      ordersByCustomer.computeIfPresent(
          customersByKey.remove(key),
          (_, orders) -> orders.remove(toText(key)) && orders.isEmpty() ? null : orders);
    }

    /** Maps each byte to one character, which keeps binary keys distinct. */
    private static String toKey(byte[] bytes) {
      return new String(bytes, ISO_8859_1);
    }

    private static String toText(String key) {
      return new String(key.getBytes(ISO_8859_1), UTF_8);
    }
  }
}
