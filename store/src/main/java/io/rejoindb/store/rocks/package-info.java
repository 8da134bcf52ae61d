/** The store on RocksDB: it applies entries, serves snapshots and computes digests. */
package io.rejoindb.store.rocks;
