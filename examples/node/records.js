import { randomUUID } from "node:crypto";
import { Cluster, Command } from "ioredis";

/** RejoinDB's record commands on ioredis. */
export class Records {
  #cluster;

  constructor(host, port) {
    // Versions are 64-bit integers, which a JavaScript number cannot hold.
    this.#cluster = new Cluster([{ host, port }], { redisOptions: { stringNumbers: true } });
  }

  /** Runs a write once. ioredis resends after a lost connection, and the token makes that safe. */
  executeWrite([name, key, ...words], token = randomUUID()) {
    return this.#call("RJ.ONCE", key, token, name, key, ...words);
  }

  /** Returns the replies of `commands`, or null if one of `conditions` does not hold. */
  async executeTransaction({ conditions, commands, token }) {
    const [isApplied, replies] = await this.executeWrite(
      [
        "RJ.TXN",
        commands[0][1],
        ...conditions.flatMap((condition) => ["IF", ...condition]),
        ...commands.flatMap((command) => ["DO", command.length, ...command]),
      ],
      token,
    );
    return isApplied === "1" ? replies : null;
  }

  /** Returns `{ version, fields }` of a hash, or null if it does not exist. */
  async getHash(key) {
    const reply = await this.#call("RJ.GET", key);
    if (reply === null) {
      return null;
    }
    const [version, namesAndValues] = reply;
    const fields = new Map();
    for (let index = 0; index < namesAndValues.length; index += 2) {
      fields.set(namesAndValues[index], namesAndValues[index + 1]);
    }
    return { version, fields };
  }

  /** Returns one page. `next` is the argument of AFTER for the following page, or null. */
  async getPage(prefix, ...options) {
    const [next, rows] = await this.#call("RJ.RANGE", prefix, ...options);
    return { next, rows: rows.map(([key, version, value]) => ({ key, version, value })) };
  }

  /** Returns every row whose key starts with `prefix`. */
  async listRows(prefix) {
    let page = await this.getPage(prefix);
    const rows = page.rows;
    while (page.next !== null) {
      page = await this.getPage(prefix, "AFTER", page.next);
      rows.push(...page.rows);
    }
    return rows;
  }

  close() {
    this.#cluster.disconnect();
  }

  /** ioredis has no key positions for RJ commands, and would send them to a random group. */
  #call(name, key, ...words) {
    const command = new Command(name, [key, ...words], { replyEncoding: "utf8" });
    command.getKeys = () => [key];
    return this.#cluster.sendCommand(command);
  }
}
