package io.rejoindb.consensus.model;

/** Whether a process's advertised address, to which clients are redirected, leads to it. */
public enum Reachability {
  /** A peer has connected to the address, and nothing shows that it leads elsewhere now. */
  REACHABLE,
  /** No peer has connected to the address yet. */
  UNCONFIRMED,
  /** The address leads to another process or to none, or the peers' attempts have failed. */
  UNREACHABLE
}
