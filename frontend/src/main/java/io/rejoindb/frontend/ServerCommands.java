package io.rejoindb.frontend;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.rejoindb.commands.syntax.GlobPattern;
import io.rejoindb.config.AccessRole;
import io.rejoindb.connection.command.Errors;
import io.rejoindb.connection.command.LocalArguments;
import io.rejoindb.connection.command.LocalCommand;
import io.rejoindb.resp.Reply;
import io.rejoindb.resp.RequestLimits;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.regex.Pattern;

/** {@code INFO}, {@code CONFIG} and the other commands that tools send to learn about a server. */
final class ServerCommands {

  private static final Map<String, String> PARAMETERS =
      Map.of(
          "save",
          "",
          "appendonly",
          "yes",
          "appendfsync",
          "always",
          "cluster-enabled",
          "yes",
          "databases",
          "1",
          "maxmemory",
          "0",
          "maxmemory-policy",
          "noeviction",
          "slowlog-max-len",
          Integer.toString(SlowLog.MAX_ENTRY_COUNT),
          "proto-max-bulk-len",
          Integer.toString(RequestLimits.DEFAULT.maxArgumentBytes()));

  /** Parameters that only choose among Valkey's encodings, and so change no reply. */
  private static final Pattern ENCODING_PARAMETER =
      Pattern.compile("(hash|list|set|zset)-max-(listpack|ziplist|intset)-(entries|value|size)");

  private ServerCommands() {}

  static List<LocalCommand<ClientState>> createCommands() {
    return List.of(
        new LocalCommand<>("info", -1, LocalCommand.Kind.ORDINARY, new InfoCommand()),
        LocalCommand.create(
            "time", 1, (client, _) -> executeTime(client.context.replica().getTime())),
        LocalCommand.create(
            "config|get", -3, (client, arguments) -> executeConfigGet(client, arguments)),
        LocalCommand.create(
            "config|set", -4, (client, arguments) -> executeConfigSet(client, arguments)),
        // No function or script can be loaded, so none is left afterwards.
        LocalCommand.createNoOp("script|flush", -2),
        LocalCommand.createNoOp("function|flush", -2));
  }

  private static Reply executeTime(Instant now) {
    return Reply.array(
        Reply.bulk(Long.toString(now.getEpochSecond())),
        Reply.bulk(Integer.toString(now.getNano() / 1_000)));
  }

  private static Reply executeConfigGet(ClientState client, LocalArguments arguments) {
    Map<String, String> parameters = new TreeMap<>(PARAMETERS);
    parameters.put(
        SlowLog.THRESHOLD_PARAMETER,
        Long.toString(client.context.diagnostics().slowLog.getThresholdMicros()));
    Map<String, String> matches = new LinkedHashMap<>();
    for (int index = 2; index < arguments.getCount(); index++) {
      String name = arguments.getKeyword(index);
      if (ENCODING_PARAMETER.matcher(name).matches()) {
        matches.put(name, "0");
      }
      GlobPattern pattern = new GlobPattern(name.getBytes(UTF_8));
      parameters.keySet().stream()
          .filter(parameter -> pattern.matches(parameter.getBytes(UTF_8)))
          .forEach(parameter -> matches.put(parameter, parameters.get(parameter)));
    }
    List<Reply> fields = new ArrayList<>();
    matches.forEach((name, value) -> fields.addAll(List.of(Reply.bulk(name), Reply.bulk(value))));
    return Reply.map(fields);
  }

  private static Reply executeConfigSet(ClientState client, LocalArguments arguments) {
    if (arguments.getCount() == 4 && arguments.getKeyword(2).equals(SlowLog.THRESHOLD_PARAMETER)) {
      return setSlowLogThreshold(client, arguments.parseLong(3));
    }
    if (arguments.getCount() % 2 != 0) {
      return Errors.createWrongArity("config|set");
    }
    for (int index = 2; index < arguments.getCount(); index += 2) {
      if (!ENCODING_PARAMETER.matcher(arguments.getKeyword(index)).matches()) {
        return Reply.error(
            "ERR CONFIG SET cannot change '"
                + arguments.getKeyword(index)
                + "'; settings are in cluster.toml");
      }
    }
    return Reply.OK;
  }

  private static Reply setSlowLogThreshold(ClientState client, OptionalLong micros) {
    if (client.session.findRole() != AccessRole.ADMINISTRATOR) {
      return Errors.createNoPermission(requireNonNull(client.session.findRole()), "config|set");
    }
    micros.ifPresent(client.context.diagnostics().slowLog::setThresholdMicros);
    return micros.isPresent() ? Reply.OK : Errors.NOT_AN_INTEGER;
  }
}
