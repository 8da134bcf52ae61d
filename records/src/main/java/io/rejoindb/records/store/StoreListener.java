package io.rejoindb.records.store;

/** Observes the stores that a {@link RocksStoreFactory} opens. */
public interface StoreListener {
  void onOpened(RocksStateStore store);

  /** The applied index has advanced. Called on the apply thread. */
  void onApplied();

  /** The store is about to wait for its leases, and then to close. */
  void onClosing();

  /** Computing a digest failed. */
  void onFailure(RuntimeException failure);
}
