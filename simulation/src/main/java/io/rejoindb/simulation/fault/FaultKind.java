package io.rejoindb.simulation.fault;

/** What can be injected. Each kind has a relative weight, by which a seed's own is multiplied. */
public enum FaultKind {
  KILL(6),
  GRACEFUL_STOP(3),
  POWER_LOSS(4),
  /** Several or all machines lose power, at once or spread over time. */
  POWER_CUT(6),
  /** A process dies after a few more disk operations, wherever those fall. */
  CRASH_AT_DISK_OPERATION(3),
  /** A process dies within the disk operations that open its volume. */
  CRASH_AT_START(1),
  /** A member stays down for several absence timeouts. */
  LONG_OUTAGE(3),
  PAUSE(3),
  /** A pause that the process's clock does not show, so there is no barrier after it. */
  SUSPEND(2),
  CLOCK_JUMP(1),
  ADDRESS_CHANGE(2),
  /** A replacement starts on the volume that its predecessor still uses. */
  START_ON_LOCKED_VOLUME(1),

  WIPE(3),
  ROLL_BACK(6),
  /** A replacement starts on a fresh copy, while the original runs on. */
  CLONE(5),
  /** A replacement starts on an empty or old volume, while the original runs on. */
  DUPLICATE_PROCESS(2),
  SWAP_VOLUMES(3),
  SWAP_WITH_OTHER_GROUP(3),
  FOREIGN_VOLUME(1),
  BIT_FLIP(2),
  FAILED_FSYNC(1),
  FULL_DISK(1),
  /** A member falls behind on a disk that has no room for a snapshot beside its store. */
  SMALL_DISK(4),
  HUNG_DISK(1),
  /** Syncs of the log are slow. Meanwhile the store flushes, and the process may then crash. */
  SLOW_DISK(4),
  /** What one machine sends is delayed, or lost and retransmitted. */
  SLOW_LINKS(3),
  /** A process runs for a part of every 100 ms, which its clock may hide. */
  CPU_QUOTA(3),

  ISOLATE(4),
  PARTITION(5),
  ONE_WAY_PARTITION(2),
  CUT_LINK(2),
  RESET_CONNECTIONS(1),
  DEGRADE_LINKS(2),
  HEAL_LINKS(3),
  /** Some members get heartbeats but no entries. */
  DROP_ENTRIES(4),
  DROP_MESSAGE_TYPE(2),

  /** See {@link CompoundFaults}. */
  ROLL_BACK_BARE_QUORUM(12),
  SWAP_AND_ROLL_BACK_BARE_QUORUM(8),
  SPLIT_WITH_CLONES(8),
  SILENCE_MINORITY_AND_FAIL_ANOTHER(8),
  RESHUFFLE(10),

  TRANSFER_LEADERSHIP(2),
  DECLARE_LOST(2),
  REPLACE_MEMBER(1),
  /** Only where damage is unbounded. */
  FORCE_RECOVER(30),
  RERUN_INIT(1);

  private final int weight;

  FaultKind(int weight) {
    this.weight = weight;
  }

  int getWeight() {
    return weight;
  }
}
