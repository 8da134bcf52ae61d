package io.rejoindb.connection.command;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.rejoindb.commands.syntax.GlobPattern;
import io.rejoindb.resp.Reply;
import io.rejoindb.resp.RequestLimits;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;

/** The replies of {@code TIME} and {@code CONFIG}, which tools send to learn about a server. */
public final class ServerReplies {
  private static final Map<String, String> PARAMETERS =
      Map.ofEntries(
          Map.entry("save", ""),
          Map.entry("appendonly", "yes"),
          Map.entry("appendfsync", "always"),
          Map.entry("maxmemory", "0"),
          Map.entry("maxmemory-policy", "noeviction"),
          Map.entry(
              "proto-max-bulk-len", Integer.toString(RequestLimits.DEFAULT.maxArgumentBytes())));

  /** Parameters that only choose among Valkey's encodings, and so change no reply. */
  private static final Pattern ENCODING_PARAMETER =
      Pattern.compile(
          "(hash|list|set|zset)-max-(listpack|ziplist|intset)-(entries|value|size)|list-compress-depth|stream-node-max-(entries|bytes)");

  private ServerReplies() {}

  public static Reply formatTime(Instant now) {
    return Reply.array(
        Reply.bulk(Long.toString(now.getEpochSecond())),
        Reply.bulk(Integer.toString(now.getNano() / 1_000)));
  }

  /** Executes {@code CONFIG GET} on the common parameters and {@code backendParameters}. */
  public static Reply getParameters(
      LocalArguments arguments, Map<String, String> backendParameters) {
    Map<String, String> parameters = new TreeMap<>(PARAMETERS);
    parameters.putAll(backendParameters);
    Map<String, String> matches = new LinkedHashMap<>();
    for (String name : arguments.getKeywordsFrom(2)) {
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

  /** Executes {@code CONFIG SET}, which accepts only parameters without an effect. */
  public static Reply setParameters(LocalArguments arguments) {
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
}
