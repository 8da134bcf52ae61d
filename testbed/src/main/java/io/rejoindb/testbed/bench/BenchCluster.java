package io.rejoindb.testbed.bench;

import io.rejoindb.config.ClusterLayout;
import io.rejoindb.consensus.model.Address;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.consensus.model.Term;
import java.io.IOException;
import java.util.Collection;

/**
 * A cluster of local processes that a scenario controls. Other systems implement it too, so that
 * they go through the same events under the same load and checker.
 *
 * <p>Different members can be controlled concurrently. Methods that wait throw at their timeout.
 */
public interface BenchCluster {
  /** What can be done to a member's process. Each returns once it has taken effect. */
  enum Operation {
    START,
    /** SIGTERM, and wait for the exit. */
    STOP,
    KILL,
    PAUSE,
    RESUME,
    /** Drop all traffic between the member and its peers. */
    ISOLATE,
    RECONNECT,
    /** Empty the volume of a member that is not running. */
    WIPE_VOLUME,
    /** Copy the volume of a member that is paused or not running. */
    SAVE_VOLUME,
    /** Replace the volume of a member that is not running with its saved copy. */
    ROLL_BACK_VOLUME
  }

  ClusterLayout getLayout();

  Collection<ProcessHandle> getProcesses();

  /**
   * Performs {@code operation}.
   *
   * @throws BenchException if the system's driver cannot
   */
  void perform(Operation operation, MemberName member) throws IOException, InterruptedException;

  /** Returns the address at which {@code member} accepts clients. */
  Address getAddress(MemberName member);

  /** Waits until {@code group} has a leader that serves clients, and returns it. */
  Leader waitForLeader(GroupId group) throws InterruptedException;

  /** Waits until every member of {@code group} is a voter that has caught up. */
  void waitUntilHealthy(GroupId group) throws InterruptedException;

  /** Adds groups without slots until there are {@code totalCount}. */
  default void addGroups(int totalCount) throws IOException, InterruptedException {
    throw new BenchException("this system's driver cannot add groups");
  }

  /** Spreads the slots over all groups, and returns the number of moves. */
  default int rebalanceSlots() throws InterruptedException {
    throw new BenchException("this system's driver cannot move slots");
  }

  /** A leader and its term. */
  record Leader(MemberName name, Term term) {}
}
