package io.rejoindb.storage;

import io.rejoindb.storage.image.ImageSource;
import java.io.IOException;

/** A volume whose data can be copied to a peer. */
public interface ImageProvider {
  /**
   * Returns a current checkpoint as an image, which the caller closes. Its files may be unverified.
   *
   * @param includeLog whether the image has the log after the checkpoint
   * @throws CorruptDataException if this volume is corrupt
   * @throws ImageUnavailableException if it has no history yet, or was replaced meanwhile
   */
  ImageSource exportImage(boolean includeLog) throws IOException;
}
