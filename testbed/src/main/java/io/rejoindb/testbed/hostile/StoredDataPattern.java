package io.rejoindb.testbed.hostile;

/**
 * Small requests whose cost is in the data that they meet. {@link StoredDataTraffic} sends them.
 */
public enum StoredDataPattern {
  /** Hashes of large values expire together. */
  EXPIRING_HASHES,

  /** One pipeline deletes hashes of large values. */
  DELETED_HASHES,

  /** Many connections list the keys of large values in a transaction. */
  SCANS_IN_TRANSACTIONS,

  /** Many connections retry an {@code RJ.ONCE} with a large stored reply. */
  CONCURRENT_RETRIES,

  /** Transactions read hashes with long field names while those expire. */
  READS_OF_EXPIRING_HASHES,

  /** A transaction updates one value, and reads small aggregates, thousands of times. */
  REPEATED_UPDATES
}
