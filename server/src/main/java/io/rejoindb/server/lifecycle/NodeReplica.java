package io.rejoindb.server.lifecycle;

import static java.util.Objects.requireNonNull;

import io.rejoindb.config.Settings;
import io.rejoindb.consensus.model.GroupFormat;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.Watermark;
import io.rejoindb.consensus.port.ServingSession;
import io.rejoindb.consensus.port.StandbyHint;
import io.rejoindb.frontend.state.LocalReplica;
import io.rejoindb.records.RecordService;
import io.rejoindb.records.keyspace.KeyspaceUsage;
import io.rejoindb.records.keyspace.SlotSizes;
import io.rejoindb.records.keyspace.TokenPolicy;
import io.rejoindb.server.node.CoreView;
import io.rejoindb.server.node.NodeHandle;
import io.rejoindb.store.state.GroupState;
import io.rejoindb.topology.Gossip;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The {@link LocalReplica} of a running process. */
record NodeReplica(NodeHandle node, GroupId group, Gossip gossip) implements LocalReplica {
  @Override
  public @Nullable ServingSession findSession() {
    return node.getView(group).session();
  }

  @Override
  public void addSessionListener(Runnable listener) {
    node.addViewListener(_ -> listener.run());
  }

  @Override
  public CompletableFuture<Optional<Watermark>> fetchWatermark() {
    return node.callCore(group, replica -> Optional.ofNullable(replica.findWatermark()))
        .exceptionally(_ -> Optional.empty());
  }

  /** A membership comes from a validated volume or a leader, and a leader has the same layout. */
  @Override
  public boolean isLayoutValidated() {
    CoreView view = node.getView(group);
    return view.membership() != null || view.leader() != null;
  }

  @Override
  public CompletableFuture<Boolean> confirmSlotMap(Set<GroupId> viewGroups) {
    return gossip.confirmSlotMap(viewGroups);
  }

  @Override
  public @Nullable StandbyHint findStandby() {
    return node.getView(group).standby();
  }

  @Override
  public boolean isMachineSaturated() {
    return node.isCpuSaturated();
  }

  @Override
  public Duration getTokenWindow() {
    return TokenPolicy.computeEffectiveWindow(
        Optional.ofNullable(node.findRecordService())
            .map(RecordService::findGroupState)
            .map(GroupState::settings)
            .map(settings -> Duration.ofMillis(settings.tokenWindowMillis()))
            .orElseGet(() -> node.getConfig().get(Settings.TOKEN_WINDOW)));
  }

  @Override
  public boolean acceptsGateways() {
    RecordService records = node.findRecordService();
    GroupState state = records == null ? null : records.findGroupState();
    return state != null && state.format().isAtLeast(GroupFormat.V6);
  }

  @Override
  public boolean hasRelayEngines() {
    return true;
  }

  @Override
  public Instant getTime() {
    return node.getGroupClock().getCorrectedTime();
  }

  @Override
  public String describeState() {
    return switch (node.getState().phase()) {
      case STARTING -> "is opening its volume";
      case WAITING_FOR_LOCK -> "waits for the lock of its volume";
      case WAITING_FOR_PORT -> "waits for its ports";
      case DISK_FULL -> "has a full disk";
      case RUNNING -> "waits for an election or a recovery";
      case REFUSED -> "has refused its volume";
      case STOPPING -> "is shutting down";
    };
  }

  @Override
  public CompletableFuture<Optional<KeyspaceUsage>> fetchUsage() {
    return requireNonNull(node.findRecordService()).fetchUsage();
  }

  @Override
  public CompletableFuture<SlotSizes> fetchSlotSizes() {
    return requireNonNull(node.findRecordService()).fetchSlotSizes();
  }
}
