package io.rejoindb.config;

import io.rejoindb.consensus.model.Address;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.MemberName;
import java.util.List;
import java.util.Optional;

/** The names and addresses that a process can dial before a peer has told it any. Thread-safe. */
@FunctionalInterface
public interface MemberDirectory {
  /** Returns the configured address of {@code name}. */
  Optional<Address> findAddress(MemberName name);

  /** Returns the names outside the layout to which a seat of {@code group} may have been given. */
  default List<MemberName> listReplacementNames(GroupId group) {
    return List.of();
  }
}
