package io.rejoindb.frontend.state;

import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.Watermark;
import io.rejoindb.consensus.port.ServingSession;
import io.rejoindb.consensus.port.StandbyHint;
import io.rejoindb.records.keyspace.KeyspaceUsage;
import io.rejoindb.records.keyspace.SlotSizes;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** What client connections need from their process, apart from records. Thread-safe. */
public interface LocalReplica {
  /** Returns the session while this process is the serving leader. */
  @Nullable ServingSession findSession();

  /** Runs {@code listener} after each change of {@link #findSession}, and possibly more often. */
  void addSessionListener(Runnable listener);

  /** Returns the highest position that this process knows to be committed. It never fails. */
  CompletableFuture<Optional<Watermark>> fetchWatermark();

  /** Returns the usage of the applied state, if that can be read. It never fails. */
  default CompletableFuture<Optional<KeyspaceUsage>> fetchUsage() {
    return CompletableFuture.completedFuture(Optional.empty());
  }

  default CompletableFuture<SlotSizes> fetchSlotSizes() {
    return CompletableFuture.completedFuture(SlotSizes.EMPTY);
  }

  /** Returns whether the configured layout was compared with the group's, and may be published. */
  default boolean isLayoutValidated() {
    return true;
  }

  /**
   * Returns whether leaders confirm that the slot map omits no owner, and those of {@code
   * viewGroups} have supplied their current views. It never fails.
   */
  default CompletableFuture<Boolean> confirmSlotMap(Set<GroupId> viewGroups) {
    return CompletableFuture.completedFuture(true);
  }

  /** Returns whether the group's format shows that all replicas accept a gateway's commands. */
  default boolean acceptsGateways() {
    return false;
  }

  /** Returns whether it can relay a command, whether or not the leader's release accepts that. */
  default boolean hasRelayEngines() {
    return acceptsGateways();
  }

  /** Returns the group's wall-clock time, as far as this process knows it. */
  default Instant getTime() {
    return Instant.now();
  }

  /** Returns the group's token window, or the configured one until the group records its own. */
  Duration getTokenWindow();

  /** Returns the successor that the leader has named, or null. */
  default @Nullable StandbyHint findStandby() {
    return null;
  }

  /** Returns whether the process mostly waits for a CPU. */
  default boolean isMachineSaturated() {
    return false;
  }

  /** Returns why this process may know no leader, for an error message. */
  String describeState();
}
