package io.rejoindb.records.moves;

import io.rejoindb.config.ballot.GroupReport;

/** A leader's answer to a {@link io.rejoindb.config.ballot.BallotRequest}. */
public sealed interface BallotReply {
  record Reported(GroupReport report) implements BallotReply {}

  /** The request may have taken effect, and can be repeated. */
  record Refused(String reason) implements BallotReply {}
}
