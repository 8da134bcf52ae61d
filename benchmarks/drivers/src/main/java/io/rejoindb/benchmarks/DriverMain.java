package io.rejoindb.benchmarks;

import io.rejoindb.benchmarks.operations.ExactlyOnceCommand;
import io.rejoindb.benchmarks.operations.OperationsCommand;
import io.rejoindb.cli.RootCommand;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.ScopeType;

/** The entry point of {@code benchmarks/driver}. */
@Command(
    name = "driver",
    description = "Compare RejoinDB with other systems and clients.",
    subcommands = {
      PeerCommand.Etcd.class,
      PeerCommand.Jraft.class,
      PeerCommand.Mongo.class,
      PeerLoadCommand.class,
      InitMongoCommand.class,
      FloorCommand.class,
      RollbackCommand.class,
      OperationsCommand.class,
      FairnessCommand.class,
      ExactlyOnceCommand.class
    })
public final class DriverMain {
  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      scope = ScopeType.INHERIT,
      description = "Show this help.")
  boolean helpRequested;

  private DriverMain() {}

  public static void main(String[] arguments) {
    System.exit(RootCommand.configure(new CommandLine(new DriverMain())).execute(arguments));
  }
}
