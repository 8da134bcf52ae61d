package io.rejoindb.simulation.host;

import java.io.IOException;

/** Blocking work on a volume, which takes no virtual time once it runs. */
@FunctionalInterface
public interface DiskAction {
  void run() throws IOException;
}
