package io.rejoindb.cli.operations;

import io.rejoindb.admin.HookCommand;
import io.rejoindb.admin.operation.RollingRestart;
import io.rejoindb.admin.status.MemberStatus;
import io.rejoindb.consensus.model.Address;
import java.time.Duration;
import java.util.Map;
import java.util.function.Predicate;

/**
 * Runs the operator's shell command. The member is passed in the environment, never in the text.
 */
public record ShellHook(String command, Predicate<Address> isTarget, Duration timeout)
    implements RollingRestart.Hook {
  static final String VARIABLES_HELP =
      "It gets REJOINDB_MEMBER, REJOINDB_KIND (replica or witness), REJOINDB_HOST and REJOINDB_PORT in its environment.";

  @Override
  public void restart(MemberStatus member) {
    Address address = member.listAddresses().stream().filter(isTarget).findFirst().orElse(null);
    new HookCommand(command, timeout)
        .run(
            Map.of(
                "REJOINDB_MEMBER", member.name().value(),
                "REJOINDB_KIND", member.witness() ? "witness" : "replica",
                "REJOINDB_HOST", address == null ? "" : address.host(),
                "REJOINDB_PORT", address == null ? "" : Integer.toString(address.port())));
  }
}
