package io.rejoindb.examples;

import io.rejoindb.client.IndexSchema;
import io.rejoindb.client.Indexes;
import io.rejoindb.client.RejoinClient;
import io.rejoindb.client.Search;
import io.rejoindb.client.SearchResult;
import java.time.Instant;
import java.util.List;
import java.util.Optional;

/** Finds orders by their fields, with one secondary index that the database maintains. */
final class OrderSearch {
  private static final String INDEX = "orders";
  private static final long BUILD_POLL_MILLIS = 200;

  private final Indexes indexes;

  /** Creates the index unless it exists, and waits until it has all earlier orders. */
  OrderSearch(RejoinClient client) throws InterruptedException {
    indexes = client.getIndexes();
    indexes.create(
        IndexSchema.of(INDEX, "{order:")
            .withTag("customer")
            .withTag("state")
            .withNumber("deadline")
            .withTag("tracking", "PARTITIONED"));
    while (!indexes.getInfo(INDEX).isComplete()) {
      Thread.sleep(BUILD_POLL_MILLIS);
    }
  }

  /** The field is partitioned, so this does not ask every group. */
  Optional<SearchResult.Hit> findByTrackingNumber(String trackingNumber) {
    Search search = Search.of(INDEX, "@tracking:{$number}").withParameter("number", trackingNumber);
    return indexes.search(search).hits().stream().findFirst();
  }

  /** Returns up to 100 orders that should have arrived by {@code now}, the most overdue first. */
  List<SearchResult.Hit> listLateOrders(String customer, Instant now) {
    Search search =
        Search.of(INDEX, "@customer:{$customer} @state:{shipped} @deadline:[-inf ($now]")
            .withParameter("customer", customer)
            .withParameter("now", now.toEpochMilli())
            .sortAscending("deadline")
            .withLimit(0, 100)
            .withoutCount();
    return indexes.search(search).hits();
  }
}
