package io.rejoindb.benchmarks.peer;

import io.rejoindb.testbed.load.CommandSender;

/** The connections of one client to one replica group of another system. */
public interface GroupClient extends AutoCloseable {
  /** Returns a sender of {@code SET} and {@code GET}, which lives as long as this client. */
  CommandSender getSender();

  @Override
  void close();
}
