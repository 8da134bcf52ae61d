package io.rejoindb.store;

/** The direction of a scan. */
public enum ScanOrder {
  ASCENDING,
  DESCENDING
}
