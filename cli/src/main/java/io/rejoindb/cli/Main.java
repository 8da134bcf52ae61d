package io.rejoindb.cli;

import io.rejoindb.server.ServerOptions;
import io.rejoindb.server.lifecycle.ServerMain;
import java.util.Locale;
import java.util.Optional;

/** The JVM entry point. */
public final class Main {
  private Main() {}

  public static void main(String[] arguments) {
    // Replies and reports have the same digits and separators under every locale.
    Locale.setDefault(Locale.ROOT);
    // A replica's start does not load picocli.
    Optional<ServerOptions> serverOptions = ServerOptions.parse(arguments);
    System.exit(
        serverOptions.isPresent()
            ? ServerMain.run(serverOptions.get())
            : RootCommand.createCommandLine(arguments).execute(arguments));
  }
}
