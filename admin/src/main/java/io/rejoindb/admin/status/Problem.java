package io.rejoindb.admin.status;

import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.MemberName;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * One cause, with all the members and groups that it affects.
 *
 * @param subject the affected members, or else groups, as text
 * @param reason that of the first of them
 * @param host the host of {@code members}, if the cause may be their machine
 * @param members empty for a problem of whole groups
 */
public record Problem(
    Kind kind,
    String subject,
    String reason,
    @Nullable String host,
    List<MemberName> members,
    List<GroupId> groups) {

  /** The most urgent comes first. */
  public enum Kind {
    FAILED_HANDSHAKE,
    UNAVAILABLE,
    UNKNOWN,
    ROLLED_BACK,

    NO_SPARE_VOTER,
    WAITING_SYNC,
    UNFINISHED_BALLOT,
    UNACQUIRED_SLOTS,
    FAILING_REQUESTS,
    REFUSED_CONNECTIONS,
    UNUSABLE_BY_CLIENTS,
    FAILED_RELOAD,
    SLOW,
    REFUSED,
    UNREACHABLE,
    IMPAIRED,
    WRONG_CLOCK,
    UNPROVEN,
    LEARNER,
    UNSAFE_PLACEMENT,
    LOW_DISK_SPACE,

    UNFINISHED_REMOVAL,
    TOKEN_LIMIT,
    EXPIRING_CERTIFICATE,
    SHARED_MACHINE,
    DIFFERENT_SETTING,
    DIFFERENT_VERSION;

    /** Returns whether it fails {@code status --check} although every group is healthy. */
    boolean failsCheck() {
      return switch (this) {
        case ROLLED_BACK,
            UNFINISHED_BALLOT,
            REFUSED_CONNECTIONS,
            UNUSABLE_BY_CLIENTS,
            FAILED_RELOAD,
            UNSAFE_PLACEMENT ->
            true;
        default -> false;
      };
    }

    String getLabel() {
      return name().toLowerCase(Locale.ROOT).replace('_', ' ');
    }
  }
}
