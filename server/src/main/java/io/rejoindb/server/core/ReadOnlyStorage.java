package io.rejoindb.server.core;

import io.rejoindb.consensus.model.DurableState;
import io.rejoindb.server.volume.NoLogStorage;

/** The storage of a refused or donor core, which must not write to its volume. */
class ReadOnlyStorage extends NoLogStorage {
  @Override
  public void saveState(DurableState state, Runnable onDurable) {
    throw new IllegalStateException("a core on a refused volume called saveState");
  }
}
