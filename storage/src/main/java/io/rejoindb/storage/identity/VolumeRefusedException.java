package io.rejoindb.storage.identity;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** A volume may be somebody's last good copy, and was not modified. The message says why. */
public final class VolumeRefusedException extends IOException {
  private static final long serialVersionUID = 1L;

  private final transient @Nullable VolumeOwner owner;

  public VolumeRefusedException(String reason, @Nullable VolumeOwner owner) {
    super(reason);
    this.owner = owner;
  }

  /** Returns whose volume it is, or null if it has no readable identity. */
  public @Nullable VolumeOwner getOwner() {
    return owner;
  }
}
