package io.rejoindb.connection.command;

import io.rejoindb.connection.session.ClientSession;
import io.rejoindb.connection.session.ConnectionContext;
import io.rejoindb.connection.session.Transaction;
import java.util.List;

/**
 * What a {@link LocalCommand} gets of its connection. A back end adds what its own commands need.
 */
public interface CommandContext {
  ClientSession getSession();

  ConnectionContext getConnectionContext();

  Transaction<?> getTransaction();

  /** Returns whether clients must route by slot. */
  boolean isClusterMode();

  /** Returns whether this process accepts writes. */
  boolean isPrimary();

  /** Returns the number of members of a group. */
  default int getGroupSize() {
    return 1;
  }

  /** Restores the back end's state of a new connection, for {@code RESET}. */
  default void resetBackend() {}

  /**
   * Takes the lower-case arguments of {@code CLIENT CAPA}. As in Valkey, unknown ones are ignored.
   */
  default void addCapabilities(List<String> capabilities) {}

  /** Runs when {@code CLIENT SETINFO} has set the name or version of the library. */
  default void onLibraryChanged() {}
}
