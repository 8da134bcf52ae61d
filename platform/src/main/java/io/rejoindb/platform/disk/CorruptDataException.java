package io.rejoindb.platform.disk;

import java.io.IOException;

/** Data that was durable fails its checksum, is missing, or contradicts other durable data. */
public final class CorruptDataException extends IOException {
  private static final long serialVersionUID = 1L;

  public CorruptDataException(String message) {
    super(message);
  }

  public CorruptDataException(String message, Throwable cause) {
    super(message, cause);
  }
}
