package io.rejoindb.frontend.cluster;

import io.rejoindb.resp.Reply;
import io.rejoindb.topology.Topology;
import java.util.List;

/**
 * Chooses how a follower sends a read to its leader. After {@code READONLY}, a Valkey replica sends
 * no {@code MOVED}, so libraries take one for a failover, or try another replica. With {@code ASK}
 * they repeat that one read at the leader.
 */
public final class ReadRedirects {
  private final Topology topology;

  /**
   * Empty unless the client has sent {@code READONLY}. It has probably loaded these addresses, and
   * redis-py cannot follow {@code ASK} to another.
   */
  private List<String> knownAddresses = List.of();

  public ReadRedirects(Topology topology) {
    this.topology = topology;
  }

  public void setReadOnly(boolean isReadOnly) {
    knownAddresses = isReadOnly ? listMemberAddresses() : List.of();
  }

  public boolean isReadOnly() {
    return !knownAddresses.isEmpty();
  }

  /**
   * Returns {@code moved}, or the {@code ASK} with its slot and address. A read without a key keeps
   * its error: a library that lists two members of a group as primaries would count its keys twice.
   */
  public Reply adaptRedirection(Reply.SimpleError moved, boolean hasKey) {
    if (knownAddresses.isEmpty() || !hasKey) {
      return moved;
    }
    if (knownAddresses.stream().anyMatch(moved.message()::endsWith)) {
      return Redirections.convertToAsk(moved);
    }
    knownAddresses = listMemberAddresses();
    return moved;
  }

  private List<String> listMemberAddresses() {
    return topology.getMembers(topology.getOwnGroup()).stream()
        .map(member -> " " + member.address().host() + ":" + member.address().port())
        .toList();
  }
}
