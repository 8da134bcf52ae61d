package io.rejoindb.cli.testbed;

import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** The option {@code --clients} of the commands that generate load. */
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class ClientCountOption {
  @Spec(Spec.Target.MIXEE)
  CommandSpec spec;

  private int clientCount = 1;

  public int getClientCount() {
    return clientCount;
  }

  @Option(
      names = "--clients",
      paramLabel = "N",
      description = "Independent clients, each with its own connections (default: 1).")
  void setClientCount(int count) {
    if (count < 1) {
      throw new ParameterException(
          spec.commandLine(), "--clients must be positive, but is " + count);
    }
    clientCount = count;
  }
}
