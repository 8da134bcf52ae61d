package io.rejoindb.consensus.port;

import io.rejoindb.consensus.model.Address;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.consensus.model.Term;

/** Where the leader of {@code term} listens. */
public record LeaderHint(MemberName name, Address address, Term term) {}
