package io.rejoindb.consensus.port;

import io.rejoindb.consensus.model.MemberName;
import java.util.List;

/** What the configuration shows of {@code replace-member}, independently of any volume. */
public interface AddedMembers {
  AddedMembers NONE = List::of;

  /** Returns the group's data members that the address file lists. Each tick calls it. */
  List<MemberName> listNames();
}
