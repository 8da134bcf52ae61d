package io.rejoindb.platform.disk;

import java.io.IOException;

/** Another process holds the volume's lock. The message names the holder where it is known. */
public final class VolumeLockedException extends IOException {
  private static final long serialVersionUID = 1L;

  public VolumeLockedException(String message) {
    super(message);
  }
}
