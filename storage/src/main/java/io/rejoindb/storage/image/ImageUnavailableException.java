package io.rejoindb.storage.image;

import java.io.IOException;

/** An image cannot be produced or was not received intact. Neither volume is at fault. */
public final class ImageUnavailableException extends IOException {
  private static final long serialVersionUID = 1L;

  public ImageUnavailableException(String message) {
    super(message);
  }
}
