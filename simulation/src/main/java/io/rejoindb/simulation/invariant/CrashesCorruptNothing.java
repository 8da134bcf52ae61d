package io.rejoindb.simulation.invariant;

import io.rejoindb.simulation.host.CoreHost;
import io.rejoindb.simulation.host.Observer;
import io.rejoindb.simulation.host.SimulatedVolume;
import io.rejoindb.simulation.kernel.Violation;

/** P1: whatever a crash leaves, a volume opens with its data unless one of its bits was flipped. */
public final class CrashesCorruptNothing implements Observer {
  @Override
  public void onCoreStarted(CoreHost core) {
    SimulatedVolume volume = core.getProcess().getVolume();
    if (core.getStorage().hasFoundCorruption() && !volume.getDevice().hasFlippedBit()) {
      throw Violation.createFor(this, core + " sets the data of the intact " + volume + " aside");
    }
  }
}
