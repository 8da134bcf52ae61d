package io.rejoindb.server;

/** Runs a replica or witness process. */
public final class ServerMain {
  private ServerMain() {}

  /** Runs until the process must exit, and returns the value of its {@link ExitCode}. */
  public static int run(ServerOptions options) {
    return ExitCode.INTERNAL_ERROR.getValue();
  }
}
