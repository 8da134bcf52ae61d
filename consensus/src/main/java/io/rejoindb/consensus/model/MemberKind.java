package io.rejoindb.consensus.model;

/** What a member stores. */
public enum MemberKind {
  /** The log and the records. */
  DATA,
  /** Only a term, a vote, generations, the membership and one log position. */
  WITNESS
}
