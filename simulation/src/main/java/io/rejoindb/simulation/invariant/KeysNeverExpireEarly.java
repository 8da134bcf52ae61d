package io.rejoindb.simulation.invariant;

import static io.rejoindb.simulation.kernel.EventLoop.MILLISECOND;

import io.rejoindb.consensus.model.AgreedTime;
import io.rejoindb.simulation.host.CoreHost;
import io.rejoindb.simulation.host.PassObserver;
import io.rejoindb.simulation.host.ProcessClocks;
import io.rejoindb.simulation.kernel.Violation;

/** The correct time is between the two bounds of every serving leader's agreed time. */
public final class KeysNeverExpireEarly implements PassObserver {
  /** A leader may use its own clock if that is behind by less than this, and than a round trip. */
  private static final long OWN_CLOCK_TOLERANCE_MILLIS = 50;

  @Override
  public void onTimeRead(CoreHost core, AgreedTime time) {
    ProcessClocks clocks = core.getProcess().getClocks();
    long correctMillis = clocks.getCorrectUnixTime() / MILLISECOND;
    long toleranceMillis = Math.ceilDiv(clocks.getUndetectableError(), MILLISECOND) + 1;
    if (time.reachedMillis() > correctMillis + toleranceMillis
        || time.currentMillis() < correctMillis - toleranceMillis - OWN_CLOCK_TOLERANCE_MILLIS) {
      throw Violation.createFor(this, core + " serves with " + time + " at " + correctMillis);
    }
  }
}
