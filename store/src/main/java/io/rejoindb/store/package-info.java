/**
 * Ordered rows on RocksDB, the format of their changes in the log, and the views that read them.
 */
package io.rejoindb.store;
