package io.rejoindb.simulation.run;

import java.util.List;

/** What a seed spends its time on. */
public enum RunProfile {
  /** All faults, and few requests with small values. */
  LIGHT_LOAD,

  /** All faults, and many concurrent pipelines with values of any size. */
  HEAVY_LOAD,

  /** That load on a group of three, with only the faults that end or stall a leader's session. */
  LEADER_CHANGES,
  /** Two or three groups with faults of their own, between which slots move. */
  SLOT_MOVES,

  /** The same, with an archiver, backups and restores. */
  BACKUPS,

  /** Heavy load on lists, sets, sorted sets and streams. Every third seed has moves and backups. */
  COLLECTIONS,

  /** Heavy load with Lua scripts. Every third seed has moves and backups. */
  SCRIPTS,

  /** Like {@link #GATEWAY}, with publishers and subscribers. */
  CHANNELS,

  /**
   * Like {@link #GATEWAY}, with a partitioned index. Every third seed ends with a loss of writes.
   */
  LOOKUPS,
  /** Groups between which slots move, behind a gateway. No seed selects it by itself. */
  GATEWAY,
  /** The same, with clients that block on lists, sorted sets and streams. */
  BLOCKING,
  /** The same, with queries on secondary indexes, which are created and dropped meanwhile. */
  INDEXES,

  /** A group on machines that die, with faulty controllers. No seed selects it by itself. */
  CONTROLLER;

  private static final int BACKUP_SEED_INTERVAL = 4;
  private static final List<RunProfile> CYCLE =
      List.of(
          LIGHT_LOAD, HEAVY_LOAD, LIGHT_LOAD, HEAVY_LOAD, LEADER_CHANGES, LIGHT_LOAD, SLOT_MOVES);

  /** Returns whether the profile is that of a family of commands, under any faults. */
  boolean selectsCommands() {
    return this == COLLECTIONS || this == SCRIPTS;
  }

  public static RunProfile ofSeed(long seed) {
    RunProfile profile = CYCLE.get(Math.floorMod(seed, CYCLE.size()));
    return profile == SLOT_MOVES && seed % BACKUP_SEED_INTERVAL == 0 ? BACKUPS : profile;
  }
}
