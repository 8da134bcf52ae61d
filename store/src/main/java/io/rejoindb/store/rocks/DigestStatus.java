package io.rejoindb.store.rocks;

/** What a replica can say about its state at a digest marker. */
public sealed interface DigestStatus {
  /** The marker is not applied yet, or the digest is being computed. */
  record Pending() implements DigestStatus {}

  /** The replica passed the marker too long ago, before a restart, or by installing a snapshot. */
  record Unavailable() implements DigestStatus {}

  /** The rows contradict each other. */
  record Inconsistent(String description) implements DigestStatus {}

  /** The SHA-256, in hexadecimal, of all rows. */
  record Computed(String digest, long rowCount) implements DigestStatus {}
}
