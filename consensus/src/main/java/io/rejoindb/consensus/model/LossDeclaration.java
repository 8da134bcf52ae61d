package io.rejoindb.consensus.model;

/** An operator's statement that {@code generation} of member {@code name} will not come back. */
public record LossDeclaration(MemberName name, Generation generation) {
  /** Returns whether {@code seat} is still in the generation that was declared lost. */
  public boolean appliesTo(Seat seat) {
    return name.equals(seat.name()) && generation.equals(seat.generation());
  }
}
