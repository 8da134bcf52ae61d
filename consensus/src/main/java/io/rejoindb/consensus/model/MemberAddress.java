package io.rejoindb.consensus.model;

/** An address at which a process named {@code name} may listen. */
public record MemberAddress(MemberName name, Address address) {
  @Override
  public String toString() {
    return name + " at " + address;
  }
}
