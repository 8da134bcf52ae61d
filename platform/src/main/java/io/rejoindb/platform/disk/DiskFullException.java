package io.rejoindb.platform.disk;

import java.io.IOException;

/** An operation needed space and the disk has none (ENOSPC or EDQUOT). It may be retried. */
public final class DiskFullException extends IOException {
  private static final long serialVersionUID = 1L;

  public DiskFullException(String path) {
    super("no space left on the volume to write " + path);
  }
}
