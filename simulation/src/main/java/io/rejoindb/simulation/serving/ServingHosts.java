package io.rejoindb.simulation.serving;

import io.rejoindb.config.SlotOwnership;
import io.rejoindb.consensus.model.AgreedTime;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.HistoryId;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.consensus.model.VolumeUse;
import io.rejoindb.consensus.port.ServingSession;
import io.rejoindb.simulation.host.Cluster;
import io.rejoindb.simulation.host.CoreHost;
import io.rejoindb.simulation.host.ExitCause;
import io.rejoindb.simulation.host.Observer;
import io.rejoindb.simulation.host.ReplicaProcess;
import io.rejoindb.simulation.kernel.SeededRandom;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Gives a process its {@link ServingHost} when it first serves or gets a connection. */
public final class ServingHosts implements Observer {
  /** Sees what the request paths do that does not cross the ports of a core. */
  public interface Listener {
    void onEntryProposed(ProposedEntry entry);

    void onTimeRead(CoreHost core, AgreedTime time);
  }

  private final Cluster cluster;
  private final GroupId group;
  private final GroupLinks links;
  private final ServingSettings settings;
  private final Listener listener;
  private final Map<ReplicaProcess, ServingHost> hosts = new LinkedHashMap<>();
  private BiConsumer<ReplicaProcess, SlotOwnership> stepListener = (_, _) -> {};

  public ServingHosts(
      Cluster cluster,
      GroupId group,
      GroupLinks links,
      ServingSettings settings,
      Listener listener) {
    this.cluster = cluster;
    cluster.setSkipsBallots(false);
    this.settings = settings;
    this.listener = listener;
    this.group = group;
    this.links = links;
    links.addGroup(group, this);
  }

  /** Draws one of the processes that believe that they serve, or returns null if none does. */
  public @Nullable ServingHost drawLeader(SeededRandom random) {
    List<CoreHost> leaders = cluster.listServingCores();
    return leaders.isEmpty() ? null : getHost(random.drawElement(leaders).getProcess());
  }

  /** Returns the host of {@code process}, which must be a running data member. */
  public ServingHost getHost(ReplicaProcess process) {
    ServingHost host = hosts.get(process);
    if (host == null) {
      host =
          new ServingHost(
              cluster,
              group,
              links,
              process,
              settings,
              listener,
              ownership -> stepListener.accept(process, ownership),
              this::getHost);
      hosts.put(process, host);
      CoreHost core = process.getCore();
      if (core != null) {
        onLeaderChanged(core);
        host.updateOwnership(core);
      }
    }
    return host;
  }

  /** Tells {@code newListener} when a process proposes a change of the ownership. */
  public void setStepListener(BiConsumer<ReplicaProcess, SlotOwnership> newListener) {
    stepListener = newListener;
  }

  public List<ServingHost> listHosts() {
    return List.copyOf(hosts.values());
  }

  @Override
  public void onServingStarted(CoreHost core, ServingSession session) {
    getHost(core.getProcess()).startServing(core, session);
  }

  @Override
  public void onServingStopped(CoreHost core) {
    notifyHost(core, host -> host.stopServing(core));
  }

  @Override
  public void onLeaderChanged(CoreHost core) {
    onViewChanged(core);
    notifyHost(core, host -> host.setLeader(core.getLeader()));
  }

  @Override
  public void onViewChanged(CoreHost core) {
    notifyHost(core, host -> host.updateView(core));
  }

  @Override
  public void onStoreChanged(CoreHost core, HistoryId history, LogIndex index, long digest) {
    notifyHost(core, host -> host.onApplied(core));
  }

  @Override
  public void onShutdownStarted(CoreHost core, long gracePeriod) {
    notifyHost(core, host -> host.drainConnections(gracePeriod / 2));
  }

  @Override
  public void onProcessExited(ReplicaProcess process, ExitCause cause) {
    ServingHost host = hosts.remove(process);
    if (host != null) {
      host.recordExit();
    }
  }

  private void notifyHost(CoreHost core, Consumer<ServingHost> notification) {
    ServingHost host = hosts.get(core.getProcess());
    if (host != null && core.getIdentity().volumeUse() != VolumeUse.DONOR) {
      notification.accept(host);
    }
  }
}
