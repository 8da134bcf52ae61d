package io.rejoindb.server.lifecycle;

import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.MemberKind;
import io.rejoindb.platform.disk.LocalDisk;
import io.rejoindb.platform.disk.ReadErrors;
import io.rejoindb.server.node.LifecycleEvent;
import io.rejoindb.server.node.NodeState.Phase;
import io.rejoindb.storage.StorageOptions;
import io.rejoindb.storage.identity.VolumeOwner;
import io.rejoindb.storage.identity.VolumeRoot;
import java.io.IOException;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Decides what follows a read error in data that a process needs to start. The storage may be
 * intact, so the data is set aside only if the error repeats while every other data member votes
 * under a leader. An outage of several volumes thus costs none. A witness has no records, and needs
 * only a majority in each of its groups. Confined to the main thread.
 */
final class UnreadableStart {
  private static final int PERSISTENT_ERROR_COUNT = 3;
  private static final Duration RETRY_DELAY = Duration.ofSeconds(3);
  private static final Duration PEER_TIMEOUT = Duration.ofSeconds(15);

  /** Waits briefly for a signal. */
  interface SignalSource {
    @Nullable Signal pollSignal() throws InterruptedException;
  }

  private final Node node;
  private final SignalSource signalSource;
  private int errorCount;

  UnreadableStart(Node node, SignalSource signalSource) {
    this.node = node;
    this.signalSource = signalSource;
  }

  void resetErrorCount() {
    errorCount = 0;
  }

  /**
   * Returns when the volume should be opened again, or the process stopped. Otherwise throws {@code
   * failure}.
   */
  void handleFailure(LocalDisk disk, IOException failure) throws IOException, InterruptedException {
    if (!ReadErrors.isReadError(failure) || ++errorCount > PERSISTENT_ERROR_COUNT) {
      throw failure;
    }
    String detail = Supervisor.describeFailure(failure);
    node.setState(Phase.STARTING, LifecycleEvent.VOLUME_UNREADABLE, detail);
    MemberKind kind = node.getOptions().kind();
    for (GroupId group : node.getGroups()) {
      node.getCoreHost().startRefusedCore(group, kind, null, (_, _) -> {});
    }
    try {
      long startNanos = System.nanoTime();
      while (System.nanoTime() - startNanos < RETRY_DELAY.toNanos() || !isDataDispensable()) {
        if (signalSource.pollSignal() != null) {
          return;
        }
        if (System.nanoTime() - startNanos > PEER_TIMEOUT.toNanos()) {
          throw failure;
        }
      }
    } finally {
      node.getCoreHost().stopCores();
    }
    if (errorCount == PERSISTENT_ERROR_COUNT) {
      node.logEvent(
          LifecycleEvent.VOLUME_CORRUPT, "the data stays unreadable, and is set aside: " + detail);
      GroupId group = kind == MemberKind.DATA ? node.getGroups().getFirst() : null;
      VolumeOwner owner = new VolumeOwner(node.getConfig().getClusterId(), group, node.getName());
      VolumeRoot.open(disk, owner, StorageOptions.DEFAULT.log().blockSize()).setDataAside();
    }
  }

  private boolean isDataDispensable() {
    if (node.getOptions().kind() == MemberKind.DATA) {
      return node.areAllPeersHealthy();
    }
    int majority = node.getConfig().getLayout().groupSize() / 2 + 1;
    return node.getGroups().stream().allMatch(group -> node.countHealthyPeers(group) >= majority);
  }
}
