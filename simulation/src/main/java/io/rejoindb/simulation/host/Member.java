package io.rejoindb.simulation.host;

import io.rejoindb.consensus.model.MemberKind;
import io.rejoindb.consensus.model.MemberName;

/**
 * A name that the scheduler starts processes under.
 *
 * @param seatIndex the member's index in every membership, which a replacement inherits
 */
public record Member(MemberName name, MemberKind kind, int seatIndex) {
  /** Its own group is not simulated, so its processes appear only as donors. */
  public static final Member OF_OTHER_GROUP = new Member(new MemberName("Z"), MemberKind.DATA, -1);

  public boolean isOfOtherGroup() {
    return equals(OF_OTHER_GROUP);
  }

  public boolean isWitness() {
    return kind == MemberKind.WITNESS;
  }

  @Override
  public String toString() {
    return name.toString();
  }
}
