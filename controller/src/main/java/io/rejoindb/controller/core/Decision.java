package io.rejoindb.controller.core;

import io.rejoindb.admin.protocol.AdminAction;
import io.rejoindb.admin.status.Observation;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.MemberKind;
import io.rejoindb.consensus.model.MemberName;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One result of a round. Each of its effects may be lost, repeated or delayed without limit.
 *
 * @param subject a member, a group or the site
 */
public record Decision(Kind kind, String subject, String reason, List<Effect> effects) {
  /** The event name of a decision in the log. */
  public enum Kind {
    DECLARE_LOST,
    START,
    REPLACE,
    RETIRE,
    /** Something is broken, and {@code reason} says why nothing is done about it. */
    WAIT
  }

  /** Something that the host does. */
  public sealed interface Effect {}

  /** Sends {@code action} to one process. */
  public record Request(Observation target, GroupId group, AdminAction action) implements Effect {}

  /**
   * The hook's {@code start}: runs {@code name} on an empty volume on {@code host}.
   *
   * @param oldHost the dead machine to which {@code name} is assigned; null for a new name
   */
  public record Start(MemberName name, MemberKind kind, String host, @Nullable String oldHost)
      implements Effect {}

  /**
   * The hook's {@code retire}: unassigns {@code name}.
   *
   * @param oldHost the machine that must still be dead; null for a name that gets no seat again
   */
  public record Retire(MemberName name, @Nullable String oldHost) implements Effect {}

  static Decision create(Kind kind, MemberName name, String reason, Effect effect) {
    return new Decision(kind, name.value(), reason, List.of(effect));
  }

  static Decision createWait(Object subject, String reason) {
    return new Decision(Kind.WAIT, subject.toString(), reason, List.of());
  }
}
