package io.rejoindb.platform.disk;

import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;

/** An open file of a {@link Disk}. It stays valid when the file is renamed or deleted. */
public interface DiskFile extends Closeable {
  /** Returns the file's length in bytes. */
  long size() throws IOException;

  /**
   * Fills the remaining bytes of {@code destination} from {@code offset}, advancing its position.
   *
   * @throws EOFException if the file ends first
   */
  void read(ByteBuffer destination, long offset) throws IOException;

  /**
   * Writes the remaining bytes of {@code source} at {@code offset}, advancing its position and
   * extending the file if necessary. Until {@link #sync} returns, a power loss may leave each
   * written sector old, new or damaged.
   *
   * @throws DiskFullException if the file cannot be extended
   */
  void write(ByteBuffer source, long offset) throws IOException;

  /** Shortens the file to {@code length} bytes. */
  void truncate(long length) throws IOException;

  /**
   * Makes the contents and length durable (fdatasync). A failure is fatal, and never a {@link
   * DiskFullException}: the kernel may have dropped the dirty pages.
   */
  void sync() throws IOException;

  /**
   * Syncs this file and {@code other} in no particular order, with one flush of the device where
   * that is possible. Since its last sync, {@code other} has only overwritten synced blocks.
   */
  default void syncWith(DiskFile other) throws IOException {
    other.sync();
    sync();
  }
}
