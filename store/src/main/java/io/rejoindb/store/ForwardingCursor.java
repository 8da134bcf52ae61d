package io.rejoindb.store;

/** The base of cursors that add behavior to the steps of another cursor. */
public abstract class ForwardingCursor implements RowCursor {
  private final RowCursor delegate;

  protected ForwardingCursor(RowCursor delegate) {
    this.delegate = delegate;
  }

  @Override
  public boolean advance() {
    return delegate.advance();
  }

  @Override
  public RowKey getKey() {
    return delegate.getKey();
  }

  @Override
  public byte[] getValue() {
    return delegate.getValue();
  }

  @Override
  public int getValueLength() {
    return delegate.getValueLength();
  }

  @Override
  public byte[] getValuePrefix(int length) {
    return delegate.getValuePrefix(length);
  }

  @Override
  public void close() {
    delegate.close();
  }
}
