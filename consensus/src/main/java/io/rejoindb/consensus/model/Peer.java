package io.rejoindb.consensus.model;

/** One process that answers for a member name. Zombies and clones share the name. */
public record Peer(MemberName name, ProcessId process) {
  @Override
  public String toString() {
    return name + "@" + process;
  }
}
