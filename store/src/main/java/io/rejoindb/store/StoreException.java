package io.rejoindb.store;

import java.io.IOException;
import java.io.UncheckedIOException;

/** A read of the store failed. The cause tells corruption from other failures. */
public final class StoreException extends UncheckedIOException {
  private static final long serialVersionUID = 1L;

  public StoreException(IOException cause) {
    super(cause.getMessage(), cause);
  }
}
