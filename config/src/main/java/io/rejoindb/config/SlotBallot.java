package io.rejoindb.config;

import static java.util.Objects.requireNonNull;

import java.util.UUID;

/**
 * One attempt to assign the slots.
 *
 * @param coordinatorId random; distinguishes the attempts that chose the same {@code number}
 */
public record SlotBallot(int number, UUID coordinatorId) {
  public static final SlotBallot NONE = new SlotBallot(0, new UUID(0, 0));

  public SlotBallot {
    requireNonNull(coordinatorId, "coordinator_id is missing");
  }
}
