package io.rejoindb.cli.options;

import io.rejoindb.config.Ports;
import picocli.CommandLine.Option;

/** {@code --base-port}, for the commands that write an address file. */
public final class BasePortOption {
  @Option(
      names = "--base-port",
      paramLabel = "PORT",
      description =
          "The first port on each host; a process takes three (default: ${DEFAULT-VALUE}).")
  public int value = Ports.DEFAULT_BASE_PORT;
}
