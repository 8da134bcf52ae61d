package io.rejoindb.simulation.scenario;

import static io.rejoindb.simulation.kernel.EventLoop.MILLISECOND;
import static io.rejoindb.simulation.kernel.EventLoop.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.consensus.message.Message;
import io.rejoindb.consensus.model.Timing;
import io.rejoindb.consensus.status.ReplicaEvent;
import io.rejoindb.simulation.control.Group;
import io.rejoindb.simulation.host.HostSettings;
import io.rejoindb.simulation.invariant.Checkers;
import io.rejoindb.simulation.kernel.Environment;
import io.rejoindb.simulation.kernel.Trace;
import io.rejoindb.storage.StorageOptions;
import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** E copies a snapshot, while the group writes more than its ordinary log retention. */
class LeaderChangeDuringCopyTest {
  private static final long COPY_DURATION = 5 * SECOND;

  private final Environment environment = Environment.create(0, Trace.Output.NONE);
  private final Script script =
      new Script(
          Group.create(environment, new Group.Shape(5, 0), createSettings(), Checkers.Scope.ALL));
  private final Set<String> sourceNames = new HashSet<>();

  @BeforeEach
  void writeDuringCopy() {
    script.createGroup("A");
    script.requireCompaction();
    script.cutPower("E");
    script.startEmpty("E");
    script.listProcesses("E").getFirst().setImageDelay(COPY_DURATION);
    script.dropMessages((_, _, message) -> {
      if (message instanceof Message.SnapshotOffer offer) {
        sourceNames.add(offer.source().name().value());
      }
      return false;
    });
    script.requireEvent(ReplicaEvent.Kind.SNAPSHOT_FETCH_STARTED);
    script.settle();
    for (int count = 0; count < 4; count++) {
      script.requireCompaction();
    }
  }

  @Test
  void memberCopiesOneSnapshot() {
    assertThat(finishCopy()).isOne();
  }

  @Test
  void memberCopiesOneSnapshotDespiteALeaderChange() {
    script.transferLeadership(sourceNames.contains("B") ? "C" : "B");

    assertThat(finishCopy()).isOne();
  }

  /** Returns the number of installed snapshots. */
  private long finishCopy() {
    environment.loop().runFor(3 * COPY_DURATION);
    script.requireConvergence();
    return script.countEvents(ReplicaEvent.Kind.SNAPSHOT_INSTALLED);
  }

  private static HostSettings createSettings() {
    StorageOptions small = HostSettings.createStorageOptions(4_096);
    long maxPinnedBytes = 16 << 20;
    StorageOptions storage =
        new StorageOptions(
            small.log(),
            small.minRetainedBytes(),
            small.maxRetainedBytes(),
            maxPinnedBytes,
            small.maxUnflushedBytes(),
            small.imageChunkBytes());
    return new HostSettings(Timing.DEFAULT, storage, MILLISECOND, MILLISECOND, 0, true, 0);
  }
}
