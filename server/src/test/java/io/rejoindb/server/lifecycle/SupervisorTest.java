package io.rejoindb.server.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.config.ClusterLayout;
import io.rejoindb.platform.disk.LocalDisk;
import io.rejoindb.server.ExitCode;
import io.rejoindb.server.ServerOptions;
import io.rejoindb.server.node.EventLog;
import io.rejoindb.server.node.LifecycleEvent;
import io.rejoindb.server.node.NodeState;
import io.rejoindb.server.volume.StorageMetrics;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SupervisorTest {
  @ParameterizedTest
  @CsvSource({"false, DISK_FULL", "true, RUNNING"})
  void keepsAFullDiskReportFromTheOpeningOfAVolumeUntilItIsReopened(
      boolean isReopened, NodeState.Phase expectedPhase, @TempDir Path directory) throws Exception {
    ServerOptions options =
        new InProcessCluster(directory, new ClusterLayout("t", 1, 3, 0), Map.of())
            .createOptions("t-0-0", directory.resolve("volume"), null);
    Node node = new Node(options, new Signals(), new EventLog(options.name(), _ -> {}));
    Queue<Signal> signals = new ArrayDeque<>();
    if (isReopened) {
      signals.add(new Signal.Rebuild(LifecycleEvent.VOLUME_CORRUPT, "scripted"));
    }
    signals.add(new Signal.Exit(ExitCode.VOLUME_FAILED, "scripted"));
    try {
      new Supervisor(node, new ScriptedMember(node, signals)).run();
    } finally {
      node.close();
    }

    assertThat(node.getState().phase()).isEqualTo(expectedPhase);
  }

  /** Raises one signal at each opening of the volume, and reports a full disk at the first. */
  private static final class ScriptedMember implements Member, Member.OpenVolume {
    private final Node node;
    private final Queue<Signal> signals;
    private int openCount;

    ScriptedMember(Node node, Queue<Signal> signals) {
      this.node = node;
      this.signals = signals;
    }

    @Override
    public OpenVolume openVolume(LocalDisk disk, boolean opensStore) {
      if (openCount++ == 0) {
        new StorageEvents(node, _ -> {}).onDiskFullChanged("no space for the log");
      }
      node.getSignals().raise(signals.remove());
      return this;
    }

    @Override
    public Optional<StorageMetrics> findStorageMetrics() {
      return Optional.empty();
    }

    @Override
    public void setDataAside() {}

    @Override
    public void close() {}
  }
}
