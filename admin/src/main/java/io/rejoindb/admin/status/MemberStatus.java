package io.rejoindb.admin.status;

import io.rejoindb.admin.protocol.ResourceUsage;
import io.rejoindb.consensus.model.Address;
import io.rejoindb.consensus.model.GroupFormat;
import io.rejoindb.consensus.model.MemberName;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One member of a group, data replica or witness.
 *
 * @param admittedAddress where the process that holds the seat runs, unless it is known not to. It
 *     differs from {@code address} while a replacement runs beside it.
 * @param generation the number of the generation that the group admitted last, if known
 * @param reason why the member is in {@code state}, and what to do about it
 * @param starting whether its process runs, but has neither opened nor refused its volume
 * @param lagEntryCount how many committed entries a data member's log lacks, if a leader exists
 * @param clockSkewMillis how far a data member's wall clock is ahead of its group's, if known
 * @param failure why an unreachable member gave no status
 * @param supportedFormat the highest format of its build, if it answered
 */
public record MemberStatus(
    MemberName name,
    @Nullable Address address,
    @Nullable Address admittedAddress,
    MemberState state,
    @Nullable Long generation,
    String reason,
    boolean witness,
    boolean starting,
    @Nullable Long lagEntryCount,
    @Nullable Long clockSkewMillis,
    StatusFailure.@Nullable Kind failure,
    @Nullable GroupFormat supportedFormat,
    @Nullable MemberSpeed speed,
    @Nullable ResourceUsage usage) {

  /** Returns the addresses of the member's processes, that of the admitted one first. */
  public List<Address> listAddresses() {
    return Stream.concat(Stream.ofNullable(admittedAddress), Stream.ofNullable(address)).toList();
  }

  public Optional<String> findSlowReason() {
    return Optional.ofNullable(speed).map(MemberSpeed::slowReason);
  }
}
