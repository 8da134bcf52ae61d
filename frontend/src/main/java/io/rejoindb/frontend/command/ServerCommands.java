package io.rejoindb.frontend.command;

import static java.util.Objects.requireNonNull;

import io.rejoindb.config.AccessRole;
import io.rejoindb.connection.command.Errors;
import io.rejoindb.connection.command.LocalArguments;
import io.rejoindb.connection.command.LocalCommand;
import io.rejoindb.connection.command.ServerReplies;
import io.rejoindb.frontend.diagnostics.SlowLog;
import io.rejoindb.frontend.state.ClientState;
import io.rejoindb.resp.Reply;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;

/** {@code INFO}, {@code CONFIG} and the other commands that tools send to learn about a server. */
final class ServerCommands {

  private ServerCommands() {}

  static List<LocalCommand<ClientState>> createCommands() {
    return List.of(
        new LocalCommand<>("info", -1, LocalCommand.Kind.ORDINARY, new InfoCommand()),
        LocalCommand.create(
            "time",
            1,
            (client, _) -> ServerReplies.formatTime(client.getContext().replica().getTime())),
        LocalCommand.create(
            "config|get", -3, (client, arguments) -> executeConfigGet(client, arguments)),
        LocalCommand.create(
            "config|set", -4, (client, arguments) -> executeConfigSet(client, arguments)),
        // No function can be loaded, so none is left afterwards.

        LocalCommand.createNoOp("function|flush", -2));
  }

  private static Reply executeConfigGet(ClientState client, LocalArguments arguments) {
    long thresholdMicros = client.getContext().diagnostics().getSlowLog().getThresholdMicros();
    return ServerReplies.getParameters(
        arguments,
        Map.of(
            "cluster-enabled",
            "yes",
            "databases",
            "1",
            "slowlog-max-len",
            Integer.toString(SlowLog.MAX_ENTRY_COUNT),
            SlowLog.THRESHOLD_PARAMETER,
            Long.toString(thresholdMicros)));
  }

  private static Reply executeConfigSet(ClientState client, LocalArguments arguments) {
    if (arguments.getCount() == 4 && arguments.getKeyword(2).equals(SlowLog.THRESHOLD_PARAMETER)) {
      return setSlowLogThreshold(client, arguments.parseLong(3));
    }
    return ServerReplies.setParameters(arguments);
  }

  private static Reply setSlowLogThreshold(ClientState client, OptionalLong micros) {
    if (client.getSession().findRole() != AccessRole.ADMINISTRATOR) {
      return Errors.createNoPermission(
          requireNonNull(client.getSession().findRole()), "config|set");
    }
    micros.ifPresent(client.getContext().diagnostics().getSlowLog()::setThresholdMicros);
    return micros.isPresent() ? Reply.OK : Errors.NOT_AN_INTEGER;
  }
}
