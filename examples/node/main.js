// Takes one order and one shipment through their life. The argument is a replica's address.
import { randomUUID } from "node:crypto";
import { Records } from "./records.js";
import { OrderService, ShipmentService } from "./services.js";

async function processOrder(orders, id) {
  const lines = ["2 pallets", "1 crate"];
  console.log(`create: ${await orders.createOrder(id, "customer-1", lines)}`);
  console.log(`create again: ${await orders.createOrder(id, "customer-2", lines)}`);
  console.log(`lines: ${(await orders.listLines(id)).join(", ")}`);

  const order = await orders.findOrder(id);
  console.log(`pack: ${await orders.advanceOrder(order, "packed")}`);
  console.log(`cancel from the old version: ${await orders.advanceOrder(order, "cancelled")}`);
  console.log(`state: ${(await orders.findOrder(id)).state}`);
  await orders.drainOutbox(id, (message) => console.log(`publish: ${message}`));
}

async function processShipment(shipments, id) {
  await shipments.registerTruck(id, 1000);
  printBooking("book 600", await shipments.bookCapacity(id, 600, `${id}-1`));
  printBooking("repeat that booking", await shipments.bookCapacity(id, 600, `${id}-1`));
  printBooking("book another 600", await shipments.bookCapacity(id, 600, `${id}-2`));

  const startMillis = Date.now();
  for (let depot = 1; depot <= 12; depot++) {
    await shipments.addEvent(id, startMillis + 1000 * depot, `depot ${depot}`);
  }
  console.log(`last ten events: ${(await shipments.listLatestEvents(id, 10)).join(", ")}`);
}

function printBooking(label, remaining) {
  console.log(`${label}: ${remaining === null ? "full" : `${remaining} left`}`);
}

const address = /^(.+):(\d+)$/.exec(process.argv[2] ?? "");
if (address === null) {
  console.error("Expected one argument, the HOST:PORT of a replica.");
  process.exit(2);
}
const records = new Records(address[1], Number(address[2]));
try {
  const id = randomUUID();
  await processOrder(new OrderService(records), id);
  await processShipment(new ShipmentService(records), id);
} finally {
  records.close();
}
