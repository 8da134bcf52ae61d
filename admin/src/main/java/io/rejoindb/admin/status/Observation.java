package io.rejoindb.admin.status;

import io.rejoindb.admin.protocol.ProcessConfiguration;
import io.rejoindb.admin.protocol.ProcessStatus;
import io.rejoindb.consensus.model.Address;
import io.rejoindb.consensus.model.GroupFormat;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.consensus.status.ReplicaStatus;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The result of asking one name for its status: either {@code status} or {@code failure}. */
public record Observation(
    MemberName name,
    @Nullable Address address,
    @Nullable ProcessStatus status,
    @Nullable StatusFailure failure) {
  public static Observation ofStatus(Address address, ProcessStatus status) {
    return new Observation(status.name(), address, status, null);
  }

  public static Observation ofFailure(MemberName name, Address address, StatusFailure failure) {
    return new Observation(name, address, null, failure);
  }

  public static Observation ofUnknownAddress(MemberName name) {
    return new Observation(
        name,
        null,
        null,
        new StatusFailure(StatusFailure.Kind.NO_ANSWER, "the address file does not list it"));
  }

  /** Returns whether there is neither a status nor evidence that the process is not running. */
  public boolean isStateUnknown() {
    return failure != null && failure.kind() != StatusFailure.Kind.NOT_LISTENING;
  }

  /** Returns whether a request to a known address has got no answer in time. */
  public boolean isUnanswered() {
    return address != null && failure != null && failure.kind() == StatusFailure.Kind.NO_ANSWER;
  }

  public boolean isRejected() {
    return failure != null && failure.kind().isRejection();
  }

  public boolean isDiskFull() {
    return status != null && status.state() == ProcessStatus.State.DISK_FULL;
  }

  public Optional<ReplicaStatus> findCore(GroupId group) {
    return status == null ? Optional.empty() : status.findCore(group);
  }

  public Optional<ProcessConfiguration> findConfiguration() {
    return Optional.ofNullable(status).map(ProcessStatus::configuration);
  }

  /** Returns the highest format of the process's build, if it answered. */
  public Optional<GroupFormat> findSupportedFormat() {
    return findConfiguration().map(ProcessConfiguration::supportedFormat);
  }

  /** Returns whether the volume's data has replaced corrupt data, which is set aside. */
  public boolean hasCorruptLog() {
    return status != null && status.corruptLog() != null;
  }
}
