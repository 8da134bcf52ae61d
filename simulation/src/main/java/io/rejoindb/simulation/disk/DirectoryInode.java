package io.rejoindb.simulation.disk;

import io.rejoindb.simulation.kernel.SeededRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The names in a directory, with the operations on them since the last sync. */
final class DirectoryInode implements Inode {
  /** A creation, a deletion or, with both names, a rename. It is durable whole or not at all. */
  private record Operation(@Nullable String removedName, @Nullable String addedName, Inode inode) {
    void applyTo(Map<String, Inode> entries) {
      if (removedName != null) {
        entries.remove(removedName, inode);
      }
      if (addedName != null) {
        entries.values().remove(inode);
        entries.put(addedName, inode);
      }
    }
  }

  private final TreeMap<String, Inode> entries = new TreeMap<>();
  private final TreeMap<String, Inode> syncedEntries = new TreeMap<>();
  private final List<Operation> unsyncedOperations = new ArrayList<>();

  @Nullable Inode findEntry(String name) {
    return entries.get(name);
  }

  List<String> listNames() {
    return List.copyOf(entries.keySet());
  }

  /** Removes {@code removedName} and adds {@code addedName} for {@code inode}, atomically. */
  void changeEntry(@Nullable String removedName, @Nullable String addedName, Inode inode) {
    Operation operation = new Operation(removedName, addedName, inode);
    operation.applyTo(entries);
    unsyncedOperations.add(operation);
  }

  void sync() {
    unsyncedOperations.forEach(operation -> operation.applyTo(syncedEntries));
    unsyncedOperations.clear();
  }

  /** Adds the non-empty files under this directory to {@code files}, by path. */
  void collectFiles(String prefix, Map<String, FileInode> files) {
    entries.forEach((name, inode) -> {
      switch (inode) {
        case DirectoryInode directory -> directory.collectFiles(prefix + name + "/", files);
        case FileInode file when file.getLength() > 0 -> files.put(prefix + name, file);
        case FileInode _ -> {}
      }
    });
  }

  @Override
  public boolean losePower(SeededRandom random) {
    boolean lost = false;
    if (!unsyncedOperations.isEmpty()) {
      lost = unsyncedOperations.removeIf(_ -> random.nextBoolean());
      sync();
      entries.clear();
      entries.putAll(syncedEntries);
    }
    for (Inode inode : entries.values()) {
      lost |= inode.losePower(random);
    }
    return lost;
  }

  @Override
  public DirectoryInode copy(Map<Inode, Inode> copies) {
    if (copies.get(this) instanceof DirectoryInode existing) {
      return existing;
    }
    DirectoryInode copy = new DirectoryInode();
    copies.put(this, copy);
    entries.forEach((name, inode) -> copy.entries.put(name, inode.copy(copies)));
    syncedEntries.forEach((name, inode) -> copy.syncedEntries.put(name, inode.copy(copies)));
    for (Operation operation : unsyncedOperations) {
      copy.unsyncedOperations.add(
          new Operation(operation.removedName, operation.addedName, operation.inode.copy(copies)));
    }
    return copy;
  }
}
