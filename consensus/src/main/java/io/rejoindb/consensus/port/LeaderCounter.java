package io.rejoindb.consensus.port;

import io.rejoindb.consensus.model.Address;
import io.rejoindb.consensus.model.Seat;

/** The leaders per machine. Elections and handovers prefer a member whose machine has fewer. */
public interface LeaderCounter {
  /** For a core that never leads, or that knows no other group. */
  LeaderCounter NONE = _ -> 0;

  /** Returns the number of leaders, of any group, on the machine of {@code address}. */
  int countLeadersAt(Address address);

  default int countLeadersBeside(Seat seat) {
    return seat.address() == null ? 0 : countLeadersAt(seat.address());
  }
}
