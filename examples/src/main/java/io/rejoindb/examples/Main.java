package io.rejoindb.examples;

import io.rejoindb.client.RejoinClient;
import java.time.Instant;
import java.util.List;
import java.util.OptionalLong;
import java.util.UUID;

/** Takes one order and one shipment through their life. The argument is a replica's address. */
public final class Main {
  private Main() {}

  public static void main(String[] arguments) throws InterruptedException {
    if (arguments.length != 1) {
      System.err.println("Expected one argument, the HOST:PORT of a replica.");
      System.exit(2);
    }
    String id = UUID.randomUUID().toString();
    try (RejoinClient client = RejoinClient.builder().seeds(arguments[0]).build()) {
      processOrder(new OrderService(client), id);
      processShipment(new ShipmentService(client), id);
      indexOrders(client, id);
      searchOrders(new OrderService(client), new OrderSearch(client), id);
    }
  }

  private static void processOrder(OrderService orders, String id) {
    List<String> lines = List.of("2 pallets", "1 crate");
    System.out.println("create: " + orders.createOrder(id, "customer-1", lines));
    System.out.println("create again: " + orders.createOrder(id, "customer-2", lines));
    System.out.println("lines: " + String.join(", ", orders.listLines(id)));

    OrderService.Order order = orders.findOrder(id).orElseThrow();
    System.out.println("pack: " + orders.advanceOrder(order, "packed"));
    System.out.println("cancel from the old version: " + orders.advanceOrder(order, "cancelled"));
    System.out.println("state: " + orders.findOrder(id).orElseThrow().state());
    orders.drainOutbox(id, message -> System.out.println("publish: " + message));
  }

  private static void processShipment(ShipmentService shipments, String id) {
    shipments.registerTruck(id, 1000);
    printBooking("book 600", shipments.bookCapacity(id, 600, id + "-1"));
    printBooking("repeat that booking", shipments.bookCapacity(id, 600, id + "-1"));
    printBooking("book another 600", shipments.bookCapacity(id, 600, id + "-2"));

    Instant start = Instant.now();
    for (int depot = 1; depot <= 12; depot++) {
      shipments.addEvent(id, start.plusSeconds(depot), "depot " + depot);
    }
    System.out.println("last ten events: " + String.join(", ", shipments.listLatestEvents(id, 10)));
  }

  private static void indexOrders(RejoinClient client, String customer)
      throws InterruptedException {
    OrderService orders = new OrderService(client);
    orders.createOrder(customer + "-1", customer, List.of());
    try (CustomerIndex index = new CustomerIndex(client)) {
      System.out.println("indexed orders: " + index.listOrders(customer).size());
      orders.createOrder(customer + "-2", customer, List.of());
      System.out.println("indexed orders: " + index.listOrders(customer).size());
    }
  }

  private static void searchOrders(OrderService orders, OrderSearch search, String customer) {
    Instant now = Instant.now();
    orders.shipOrder(customer + "-1", customer + "-parcel-1", now.minusSeconds(60));
    orders.shipOrder(customer + "-2", customer + "-parcel-2", now.plusSeconds(60));
    System.out.println(
        "by tracking number: "
            + search
                .findByTrackingNumber(customer + "-parcel-2")
                .flatMap(hit -> hit.getText("state"))
                .orElseThrow());
    System.out.println("late orders: " + search.listLateOrders(customer, now).size());
  }

  private static void printBooking(String label, OptionalLong remaining) {
    System.out.println(
        label + ": " + (remaining.isPresent() ? remaining.getAsLong() + " left" : "full"));
  }
}
