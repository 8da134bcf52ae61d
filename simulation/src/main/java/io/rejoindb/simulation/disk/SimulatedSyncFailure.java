package io.rejoindb.simulation.disk;

import java.io.IOException;

/** An injected fsync failure. Any other fatal {@code IOException} in a run is a storage bug. */
public final class SimulatedSyncFailure extends IOException {
  private static final long serialVersionUID = 1L;

  SimulatedSyncFailure(String path) {
    super("injected fsync failure on " + path);
  }
}
