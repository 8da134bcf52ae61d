package io.rejoindb.store;

/** Keeps a store open. Using RocksDB after it has closed would crash the process. */
public interface StoreLease extends AutoCloseable {
  @Override
  void close();
}
