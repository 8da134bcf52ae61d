package io.rejoindb.consensus.model;

/** The role of a member in a membership. It moves one step at a time, in declaration order. */
public enum Role {
  ABSENT,
  LEARNER,
  VOTER
}
