package io.rejoindb.server.lifecycle;

import io.rejoindb.platform.disk.LocalDisk;
import io.rejoindb.server.http.MetricSources;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.List;

/**
 * What differs between a data replica and a witness. The defaults suit a member without data and
 * clients. Called on the main thread, except for the metrics and the reloaded files.
 */
interface Member extends MetricSources {
  /** A volume of this member, with the storage threads that serve its cores. */
  interface OpenVolume extends Closeable {
    /** Stops the storage and durably gives up the volume's data. Only {@link #close} follows. */
    void setDataAside() throws IOException;

    /** Like {@link #setDataAside}, but may keep an intact log unless {@code hasLeader}. */
    default void setCorruptDataAside(boolean hasLeader) throws IOException {
      setDataAside();
    }

    /** Replaces the data by a later, restorable set-aside log. Only {@link #close} follows. */
    default void restoreLog() throws IOException {}

    default boolean hasStore() {
      return false;
    }

    default boolean isFetchingImage() {
      return false;
    }

    /** Returns whether an image is in transfer that has committed entries after the log's end. */
    default boolean isFetchingLaterImage() {
      return false;
    }
  }

  /**
   * Opens a new generation on the volume, and starts the cores.
   *
   * @param opensStore false to leave the store closed, so that a snapshot replaces it
   */
  OpenVolume openVolume(LocalDisk disk, boolean opensStore) throws IOException;

  /** Returns the listeners, besides the peer port, without which the member must not start. */
  default List<PortListener> getRequiredListeners() {
    return List.of();
  }

  /** Called before each attempt to bind the ports and open the volume, which may yet be refused. */
  default void onVolumeLocked(LocalDisk disk) {}

  /** Called once, when the required ports have been bound. */
  default void onPortsBound() {}

  default void onAddressesChanged() {}

  /** Called after {@code password-hashes} has changed. */
  default void onPasswordsChanged() {}

  /**
   * Answers what is in flight, and redirects clients until they have left or the timeout ends. It
   * then waits for clients that are still receiving replies: without a limit if {@code
   * isPlannedStop}, and otherwise for another {@code timeout}. Only the first call has an effect.
   */
  default void drainClients(Duration timeout, boolean isPlannedStop) {}
}
