package io.rejoindb.records.store;

/** A reader that keeps its store open until it is closed. One thread at a time may use it. */
public interface RowView extends RowReader, AutoCloseable {
  @Override
  void close();
}
