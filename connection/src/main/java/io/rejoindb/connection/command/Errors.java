package io.rejoindb.connection.command;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.rejoindb.config.AccessRole;
import io.rejoindb.resp.Reply;
import java.util.Locale;

/** Error replies of more than one class. Those that Valkey has use its wording. */
public final class Errors {
  public static final Reply SYNTAX = Reply.error("ERR syntax error");
  public static final Reply NOT_AN_INTEGER =
      Reply.error("ERR value is not an integer or out of range");
  public static final Reply CROSS_SLOT =
      Reply.error("CROSSSLOT Keys in request don't hash to the same slot");

  private static final int MAX_QUOTED_BYTES = 128;

  private Errors() {}

  public static Reply createNoPermission(AccessRole role, String commandName) {
    return Reply.error(
        "NOPERM User %s has no permissions to run the '%s' command"
            .formatted(role.getUserName(), commandName));
  }

  public static Reply createWrongArity(String commandName) {
    return Reply.error("ERR wrong number of arguments for '" + commandName + "' command");
  }

  public static Reply createUnknownCommand(byte[][] arguments) {
    StringBuilder quotedArguments = new StringBuilder();
    for (int i = 1; i < arguments.length && quotedArguments.length() < MAX_QUOTED_BYTES; i++) {
      quotedArguments.append('\'').append(abbreviate(arguments[i])).append("' ");
    }
    return Reply.error(
        "ERR unknown command '%s', with args beginning with: %s"
            .formatted(abbreviate(arguments[0]), quotedArguments));
  }

  public static Reply createUnknownSubcommand(byte[][] arguments) {
    return Reply.error(
        "ERR unknown subcommand '%s' of %s"
            .formatted(
                abbreviate(arguments[1]), abbreviate(arguments[0]).toUpperCase(Locale.ROOT)));
  }

  /** Returns the start of {@code argument} as text. */
  public static String abbreviate(byte[] argument) {
    return new String(argument, 0, Math.min(argument.length, MAX_QUOTED_BYTES), UTF_8);
  }
}
