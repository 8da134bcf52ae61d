package io.rejoindb.consensus.model;

/**
 * An operator's statement that the volume with {@code generation} of member {@code name} will not
 * come back.
 */
public record LossDeclaration(MemberName name, Generation generation) {
  /** Returns whether {@code seat} is still in the generation that was declared lost. */
  public boolean appliesTo(Seat seat) {
    return name.equals(seat.name()) && generation.equals(seat.generation());
  }

  /**
   * Returns whether {@code report}, of a process of this member, shows that its volume is not lost
   * or that the group has admitted another one. An empty volume shows neither.
   */
  public boolean isRefutedBy(Report report) {
    return report.representsMember()
        && (report.generations().contains(generation.id()) || report.admission() != null);
  }
}
