package io.rejoindb.topology;

import io.rejoindb.consensus.model.GroupId;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** Keeps the watermarks of other groups, and saves them on request. Runs on the core thread. */
final class WatermarkStore {
  private record Storage(WatermarkFile file, Executor blockingExecutor, Executor coreExecutor) {}

  private final WatermarkTable table = new WatermarkTable();

  private @Nullable Storage storage;
  private CompletableFuture<Boolean> lastSave = CompletableFuture.completedFuture(true);
  private boolean hasUnsavedChanges;

  /** Starts to save to {@code file}, which holds {@code storedWatermarks}. */
  void attachFile(
      WatermarkFile file,
      List<GroupWatermark> storedWatermarks,
      Executor blockingExecutor,
      Executor coreExecutor) {
    addStored(storedWatermarks);
    // The table may also hold the watermarks of a volume that was refused or replaced.
    hasUnsavedChanges |= !Set.copyOf(storedWatermarks).containsAll(table.getAll());
    storage = new Storage(file, blockingExecutor, coreExecutor);
  }

  /** Adds watermarks that were read from a volume, and so need no saving. */
  void addStored(List<GroupWatermark> storedWatermarks) {
    table.raiseAll(storedWatermarks);
  }

  void raiseAll(List<GroupWatermark> watermarks) {
    hasUnsavedChanges |= table.raiseAll(watermarks);
  }

  List<GroupWatermark> getForGroup(GroupId group) {
    return table.getForGroup(group);
  }

  boolean isSaving() {
    return !lastSave.isDone();
  }

  /**
   * Saves any changes after the previous save. The future completes on the core thread, with
   * whether the volume has every watermark that was raised before this call.
   */
  CompletableFuture<Boolean> saveChanges() {
    Storage target = storage;
    if (target == null) {
      return CompletableFuture.completedFuture(false);
    }
    if (hasUnsavedChanges) {
      hasUnsavedChanges = false;
      List<GroupWatermark> watermarks = table.getAll();
      lastSave =
          lastSave
              .thenApplyAsync(_ -> target.file().write(watermarks), target.blockingExecutor())
              .exceptionally(_ -> false)
              .thenApplyAsync(
                  isSaved -> {
                    hasUnsavedChanges |= !isSaved;
                    return isSaved;
                  },
                  target.coreExecutor());
    }
    return lastSave;
  }
}
