package io.rejoindb.testbed.scheduler;

import java.util.Arrays;
import java.util.List;
import java.util.Locale;

/** What the scheduler can do. Every fault ends with all its members running on usable volumes. */
public enum FaultKind {
  /** SIGTERM, then a start on the same volume. */
  RESTART(Scope.MEMBER, false),
  /** SIGKILL, then a start on the same volume. */
  KILL(Scope.MEMBER, false),
  /** SIGSTOP, then SIGCONT. */
  PAUSE(Scope.MEMBER, false),
  /** SIGKILL of the whole group, then a start in random order. */
  COLD_RESTART(Scope.GROUP, false),
  /** A restart on an empty volume. */
  WIPE(Scope.MEMBER, true),
  /** A restart on a recent copy of the volume, from the same generation. */
  ROLL_BACK(Scope.MEMBER, true),
  /** A restart on a copy of the volume from an earlier generation. */
  STALE_VOLUME(Scope.MEMBER, true),
  /** Two members of a group start on each other's volume, and later on their own. */
  SWAP_IN_GROUP(Scope.PAIR_IN_GROUP, true),
  /** Members of two groups start on each other's volume, and later on their own. */
  SWAP_ACROSS_GROUPS(Scope.PAIR_ACROSS_GROUPS, true),
  /** A start on the same name's volume from another cluster, and later on its own. */
  SWAP_ACROSS_CLUSTERS(Scope.MEMBER, true),
  /** A replacement starts on a clone of the volume while the old process runs on. */
  RUNNING_ZOMBIE(Scope.MEMBER, true),
  /** A replacement starts on a clone while the old process is paused; that one resumes later. */
  PAUSED_ZOMBIE(Scope.MEMBER, true),
  /** A replacement starts on the volume that the old process still uses. */
  SHARED_VOLUME(Scope.MEMBER, false),
  /** The volume's directory is replaced by an empty one under the running process. */
  REPLACE_DIRECTORY(Scope.MEMBER, true),
  /** A restart at a new address, which is published late. */
  MOVE(Scope.MEMBER, false),
  /** Two members restart at each other's address, which is published late. */
  RECYCLE_ADDRESSES(Scope.PAIR_IN_GROUP, false),
  /** Traffic from one member to another stops. */
  CUT_LINK(Scope.LINK, false),
  /** Traffic between one member and the rest of its group stops. */
  ISOLATE(Scope.LINK, false),
  /** Beyond the fault bound: a majority starts on empty volumes, and later on its own. */
  WIPE_MAJORITY(Scope.GROUP, true),
  /** Beyond the fault bound: the whole group starts on old copies, and later on its own volumes. */
  ROLL_BACK_GROUP(Scope.GROUP, true);

  /** Which members a fault acts on. */
  enum Scope {
    MEMBER,
    /** Two members of one group on one machine. */
    PAIR_IN_GROUP,
    /** Members of two groups on one machine. */
    PAIR_ACROSS_GROUPS,
    /** One or two members of a group that runs behind proxies. */
    LINK,
    GROUP
  }

  final Scope scope;

  /** Whether it damages its members, in the sense of the fault bound. */
  final boolean causesDamage;

  FaultKind(Scope scope, boolean causesDamage) {
    this.scope = scope;
    this.causesDamage = causesDamage;
  }

  /** Returns the kinds after which every promise must hold. */
  public static List<FaultKind> listWithinBound() {
    return Arrays.stream(values()).filter(kind -> !kind.exceedsBound()).toList();
  }

  public boolean exceedsBound() {
    return causesDamage && scope == Scope.GROUP;
  }

  public boolean appliesToWitness() {
    return scope == Scope.MEMBER;
  }

  public boolean needsProxies() {
    return scope == Scope.LINK;
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
