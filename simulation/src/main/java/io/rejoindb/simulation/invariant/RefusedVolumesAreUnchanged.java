package io.rejoindb.simulation.invariant;

import io.rejoindb.simulation.host.Member;
import io.rejoindb.simulation.host.Observer;
import io.rejoindb.simulation.host.ReplicaProcess;
import io.rejoindb.simulation.kernel.Violation;

/** No process changes a byte or a name on another member's volume, or on one that it refused. */
public final class RefusedVolumesAreUnchanged implements Observer {
  @Override
  public void onVolumeModified(ReplicaProcess process) {
    Member owner = process.getVolume().getOwner();
    if (process.hasRefusedVolume() || process.hasForeignVolume()) {
      throw Violation.createFor(
          this, process + " modifies " + process.getVolume() + " of " + owner);
    }
  }
}
