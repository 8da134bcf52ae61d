package io.rejoindb.records.store;

/** The direction of a scan. */
public enum ScanOrder {
  ASCENDING,
  DESCENDING
}
