/** Verifies, samples, compacts and paces the files of RocksDB. */
package io.rejoindb.store.files;
