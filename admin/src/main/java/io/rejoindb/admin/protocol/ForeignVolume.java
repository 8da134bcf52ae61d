package io.rejoindb.admin.protocol;

import io.rejoindb.consensus.model.ClusterId;
import io.rejoindb.consensus.model.GenerationId;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.History;
import io.rejoindb.consensus.model.LogPosition;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A volume that a process refuses because it belongs to another process.
 *
 * @param group null if the owner is a witness
 * @param logs null unless the process has read them to offer the volume
 */
public record ForeignVolume(ClusterId cluster, @Nullable GroupId group, @Nullable Logs logs) {
  /**
   * The end of the offered log, and the log that it has replaced.
   *
   * @param corruptLog null unless the volume's data has replaced corrupt data
   * @param generations those that the volume lists, which all began after any corruption
   * @param admitted whether the last membership of the offered log names one of {@code
   *     generations}; false until the volume is verified
   */
  public record Logs(
      History history,
      LogPosition lastPosition,
      ProcessStatus.@Nullable SetAsideLog corruptLog,
      List<GenerationId> generations,
      boolean admitted) {}
}
