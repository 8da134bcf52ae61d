package io.rejoindb.backup.restore;

import io.rejoindb.admin.AdminException;
import io.rejoindb.consensus.model.GroupId;

/** A replay has failed, and the group's archive has damaged or missing entries before its end. */
public final class DamagedArchiveException extends Exception {
  private static final long serialVersionUID = 1L;

  private final int groupNumber;

  DamagedArchiveException(GroupId group, AdminException cause) {
    super(cause.getMessage(), cause);
    groupNumber = group.value();
  }

  public GroupId getGroup() {
    return new GroupId(groupNumber);
  }
}
