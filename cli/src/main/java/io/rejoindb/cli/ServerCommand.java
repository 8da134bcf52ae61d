package io.rejoindb.cli;

import io.rejoindb.cli.options.ConfigOption;
import io.rejoindb.consensus.model.Address;
import io.rejoindb.consensus.model.MemberKind;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.server.ServerOptions;
import io.rejoindb.server.lifecycle.ServerMain;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/**
 * The help and the error messages of {@code replica} and {@code witness}. {@link Main} starts a
 * plain, valid command line without this class.
 */
@Command(
    exitCodeListHeading = "%nExit codes:%n",
    exitCodeList = {
      " 0:Stopped by SIGTERM or SIGINT.",
      " 2:Invalid command line or configuration.",
      " 3:Out of memory.",
      " 4:The volume failed, or was renamed, replaced or removed.",
      " 5:Superseded by another process of the same name.",
      "70:Internal error."
    })
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
abstract sealed class ServerCommand implements Callable<Integer> {
  @Mixin ConfigOption configOption;

  @Option(
      names = "--name",
      required = true,
      paramLabel = "NAME",
      description = "The name of this process.")
  MemberName name;

  @Option(
      names = "--volume",
      required = true,
      paramLabel = "DIRECTORY",
      description = "The volume.")
  Path volumeDirectory;

  @Option(
      names = "--listen",
      paramLabel = "HOST:PORT",
      description =
          "Listen on PORT (clients), PORT+1 (peers) and PORT+2 (HTTP). Default: the name's configured address.")
  @Nullable Address listenAddress;

  @Option(
      names = "--advertise",
      paramLabel = "HOST:PORT",
      description =
          "Where others reach this process. Default: the listen address, or the configured address when listening on all interfaces.")
  @Nullable Address advertisedAddress;

  @Option(
      names = "--addresses",
      paramLabel = "FILE",
      description = "An address file to use instead of the configured one.")
  @Nullable Path addressFile;

  int runServer(MemberKind kind) {
    return ServerMain.run(
        new ServerOptions(
            kind,
            configOption.file,
            name,
            volumeDirectory,
            listenAddress,
            advertisedAddress,
            addressFile));
  }

  @Command(
      name = "replica",
      description = "Run one replica, with the same command line at every start.")
  static final class ReplicaCommand extends ServerCommand {
    @Override
    public Integer call() {
      return runServer(MemberKind.DATA);
    }
  }

  @Command(name = "witness", description = "Run one witness process, which serves up to 50 groups.")
  static final class WitnessCommand extends ServerCommand {
    @Override
    public Integer call() {
      return runServer(MemberKind.WITNESS);
    }
  }
}
