package io.rejoindb.simulation.disk;

import io.rejoindb.simulation.kernel.SeededRandom;
import java.util.Map;

/** A file or a directory. It has a cached state, and a durable state that may lag behind. */
sealed interface Inode permits FileInode, DirectoryInode {
  /** Copies both states. {@code copies} maps originals to the copies that were made so far. */
  Inode copy(Map<Inode, Inode> copies);

  /** Keeps an arbitrary part of the unsynced changes, and returns whether any was lost. */
  boolean losePower(SeededRandom random);
}
