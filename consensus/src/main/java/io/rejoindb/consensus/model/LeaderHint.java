package io.rejoindb.consensus.model;

/** Where the leader of {@code term} listens. */
public record LeaderHint(MemberName name, Address address, Term term) {}
