package io.rejoindb.cli.operations;

import io.rejoindb.admin.AdminException;
import io.rejoindb.admin.operation.RollingRestart;
import io.rejoindb.admin.status.MemberStatus;
import io.rejoindb.config.Quantities;
import io.rejoindb.consensus.model.Address;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.time.Duration;
import java.util.List;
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
    // Standard output is for the report, so the hook's goes to standard error.
    ProcessBuilder builder =
        new ProcessBuilder("sh", "-c", "exec >&2 </dev/null\n" + command)
            .redirectOutput(Redirect.DISCARD)
            .redirectError(Redirect.INHERIT);
    Address address = member.listAddresses().stream().filter(isTarget).findFirst().orElse(null);
    Map<String, String> environment = builder.environment();
    environment.put("REJOINDB_MEMBER", member.name().value());
    environment.put("REJOINDB_KIND", member.witness() ? "witness" : "replica");
    environment.put("REJOINDB_HOST", address == null ? "" : address.host());
    environment.put("REJOINDB_PORT", address == null ? "" : Integer.toString(address.port()));
    try {
      waitForSuccess(builder.start());
    } catch (IOException e) {
      throw new AdminException("cannot start the hook: " + e.getMessage(), e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new AdminException("interrupted while the hook ran", e);
    }
  }

  private void waitForSuccess(Process process) throws InterruptedException {
    if (!process.waitFor(timeout)) {
      // A child that ran on could stop its member later, without a check that this is safe.
      List<ProcessHandle> descendants = process.descendants().toList();
      process.destroyForcibly();
      descendants.forEach(ProcessHandle::destroyForcibly);
      throw new AdminException(
          "the hook did not exit within "
              + Quantities.formatDuration(timeout)
              + ", and was killed; what it started on another machine may still run");
    }
    if (process.exitValue() != 0) {
      throw new AdminException("the hook exited with " + process.exitValue());
    }
  }
}
