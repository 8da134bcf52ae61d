package io.rejoindb.consensus.port;

import io.rejoindb.consensus.model.Address;
import io.rejoindb.consensus.model.MemberName;

/** The voter that the leader has named as its successor, and whether that is this process. */
public record StandbyHint(MemberName name, Address address, boolean isSelf) {}
