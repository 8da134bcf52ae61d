package io.rejoindb.storage.identity;

import io.rejoindb.consensus.model.ClusterId;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.MemberName;
import org.jspecify.annotations.Nullable;

/**
 * The process that a volume belongs to.
 *
 * @param group null for a witness process, which serves many groups
 */
public record VolumeOwner(ClusterId cluster, @Nullable GroupId group, MemberName member) {
  @Override
  public String toString() {
    return (group == null ? "witness " + member : "member " + member + " of group " + group)
        + " in cluster "
        + cluster;
  }
}
