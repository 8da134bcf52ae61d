package io.rejoindb.benchmarks.operations;

import static java.nio.charset.StandardCharsets.UTF_8;

import redis.clients.jedis.commands.ProtocolCommand;

/** A command that Jedis has no method for. */
enum StockCommand implements ProtocolCommand {
  GET,
  RANGE,
  TXN,
  ONCE;

  @Override
  public byte[] getRaw() {
    return ("RJ." + name()).getBytes(UTF_8);
  }
}
