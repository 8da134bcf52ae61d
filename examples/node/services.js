/** Keys sort bytewise, so numbers in them are padded to a fixed width. */
const padNumber = (number, width) => String(number).padStart(width, "0");

const getHeaderKey = (id) => `{order:${id}}`;
const getOutboxKey = (id, previousVersion) =>
  `${getHeaderKey(id)}:outbox:${padNumber(previousVersion, 19)}`;
const getTruckKey = (truckId) => `{truck:${truckId}}`;
const getEventPrefix = (shipmentId) => `{shipment:${shipmentId}}:event:`;

/** Orders. All keys of one order share a tag, so one transaction can change them together. */
export class OrderService {
  #records;

  constructor(records) {
    this.#records = records;
  }

  /** Creates the order with its lines and an outbox row. Returns false if it already exists. */
  async createOrder(id, customer, lines) {
    const header = getHeaderKey(id);
    const replies = await this.#records.executeTransaction({
      conditions: [[header, "MISSING"]],
      commands: [
        ["HSET", header, "customer", customer, "state", "created"],
        ["SET", getOutboxKey(id, 0), "created"],
        ...lines.map((line, index) => ["SET", `${header}:line:${padNumber(index, 4)}`, line]),
      ],
    });
    return replies !== null;
  }

  async findOrder(id) {
    const header = await this.#records.getHash(getHeaderKey(id));
    return header && { id, state: header.fields.get("state"), version: header.version };
  }

  async listLines(id) {
    const rows = await this.#records.listRows(`${getHeaderKey(id)}:line:`);
    return rows.map((row) => row.value);
  }

  /** Changes the state and announces it. Returns false if the order changed since it was read. */
  async advanceOrder(order, newState) {
    const header = getHeaderKey(order.id);
    const replies = await this.#records.executeTransaction({
      conditions: [[header, "VERSION", order.version]],
      commands: [
        ["HSET", header, "state", newState],
        ["SET", getOutboxKey(order.id, order.version), newState],
      ],
    });
    return replies !== null;
  }

  /** Passes each outbox row to `publish` at least once, in order, and deletes it. */
  async drainOutbox(id, publish) {
    for (const row of await this.#records.listRows(`${getHeaderKey(id)}:outbox:`)) {
      await publish(row.value);
      await this.#records.executeWrite(["DEL", row.key]);
    }
  }
}

/** Truck capacity and shipment events. */
export class ShipmentService {
  #records;

  constructor(records) {
    this.#records = records;
  }

  async registerTruck(truckId, capacity) {
    await this.#records.executeWrite(["HSET", getTruckKey(truckId), "capacity", capacity]);
  }

  /** Books `weight` once per `bookingId`. Returns the remaining capacity, or null if too little. */
  async bookCapacity(truckId, weight, bookingId) {
    const truck = getTruckKey(truckId);
    const replies = await this.#records.executeTransaction({
      conditions: [[truck, "FIELD", "capacity", "GE", weight]],
      commands: [["HINCRBY", truck, "capacity", -weight]],
      token: bookingId,
    });
    return replies && Number(replies[0]);
  }

  /** Records an event. A shipment has at most one per millisecond. */
  async addEvent(shipmentId, epochMillis, description) {
    const key = getEventPrefix(shipmentId) + padNumber(epochMillis, 15);
    await this.#records.executeWrite(["SET", key, description]);
  }

  /** Returns up to `limit` events, newest first, from one consistent state. */
  async listLatestEvents(shipmentId, limit) {
    const page = await this.#records.getPage(getEventPrefix(shipmentId), "LIMIT", limit, "REVERSE");
    return page.rows.map((row) => row.value);
  }
}
