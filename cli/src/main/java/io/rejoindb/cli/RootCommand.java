package io.rejoindb.cli;

import static java.util.Objects.requireNonNull;

import io.rejoindb.admin.AdminException;
import io.rejoindb.cli.backup.ArchiveCommand;
import io.rejoindb.cli.backup.BackupCommand;
import io.rejoindb.cli.backup.ExportCommand;
import io.rejoindb.cli.backup.ImportCommand;
import io.rejoindb.cli.backup.RestoreCommand;
import io.rejoindb.cli.backup.RestoreRecordsCommand;
import io.rejoindb.cli.backup.RestoreVolumeCommand;
import io.rejoindb.cli.feed.ChangesCommand;
import io.rejoindb.cli.operations.ControllerCommand;
import io.rejoindb.cli.operations.DashboardCommand;
import io.rejoindb.cli.operations.DeclareLostCommand;
import io.rejoindb.cli.operations.DrainCommand;
import io.rejoindb.cli.operations.ForceRecoverCommand;
import io.rejoindb.cli.operations.GroupUpdateCommand;
import io.rejoindb.cli.operations.InitCommand;
import io.rejoindb.cli.operations.InspectCommand;
import io.rejoindb.cli.operations.MoveLeaderCommand;
import io.rejoindb.cli.operations.ReplaceMemberCommand;
import io.rejoindb.cli.operations.RestoreSetAsideCommand;
import io.rejoindb.cli.operations.RollingRestartCommand;
import io.rejoindb.cli.operations.SafeToStopCommand;
import io.rejoindb.cli.operations.StatusCommand;
import io.rejoindb.cli.operations.VerifyCommand;
import io.rejoindb.cli.operations.VerifyLookupsCommand;
import io.rejoindb.cli.options.PathArguments;
import io.rejoindb.cli.setup.ClusterCommand;
import io.rejoindb.cli.setup.ConfigCommand;
import io.rejoindb.cli.setup.KubernetesCommand;
import io.rejoindb.cli.setup.PlacementCommand;
import io.rejoindb.cli.slots.AddGroupsCommand;
import io.rejoindb.cli.slots.AssignSlotsCommand;
import io.rejoindb.cli.slots.MoveSlotsCommand;
import io.rejoindb.cli.slots.RebalanceCommand;
import io.rejoindb.cli.slots.RemoveGroupCommand;
import io.rejoindb.cli.testbed.BenchCommand;
import io.rejoindb.cli.testbed.CheckCommand;
import io.rejoindb.cli.testbed.DemoCommand;
import io.rejoindb.cli.testbed.MergeCommand;
import io.rejoindb.cli.testbed.SchedulerCommand;
import io.rejoindb.client.RejoinException;
import io.rejoindb.config.ConfigException;
import io.rejoindb.config.Ports;
import io.rejoindb.config.ProductVersion;
import io.rejoindb.config.Quantities;
import io.rejoindb.config.SlotSet;
import io.rejoindb.consensus.model.Address;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.platform.disk.DiskFullException;
import io.rejoindb.platform.disk.VolumeLockedException;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.net.BindException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ScopeType;
import picocli.CommandLine.TypeConversionException;
import picocli.CommandLine.UnmatchedArgumentException;

/** Lists the subcommands, and gives them their value syntax and error handling. */
@Command(
    name = "rejoindb",
    description =
        "A replicated database that stays correct when replicas restart on wrong, stale, cloned or empty volumes.",
    footer = "%nRun 'rejoindb COMMAND --help' for a command's options.",
    versionProvider = RootCommand.VersionProvider.class)
public final class RootCommand {
  private static final List<Class<?>> SUBCOMMANDS =
      List.of(
          DemoCommand.class,
          ClusterCommand.class,
          ConfigCommand.class,
          PlacementCommand.class,
          KubernetesCommand.class,
          ServerCommand.ReplicaCommand.class,
          ServerCommand.WitnessCommand.class,
          GatewayCommand.class,
          InitCommand.class,
          StatusCommand.class,
          DashboardCommand.class,
          SafeToStopCommand.class,
          RollingRestartCommand.class,
          GroupUpdateCommand.FinalizeUpgradeCommand.class,
          GroupUpdateCommand.ApplyConfigCommand.class,
          AddGroupsCommand.class,
          RebalanceCommand.class,
          MoveSlotsCommand.class,
          AssignSlotsCommand.class,
          RemoveGroupCommand.class,
          MoveLeaderCommand.class,
          ReplaceMemberCommand.class,
          DrainCommand.class,
          ControllerCommand.class,
          DeclareLostCommand.class,
          ForceRecoverCommand.class,
          VerifyCommand.class,
          VerifyLookupsCommand.class,
          ChangesCommand.class,
          BackupCommand.class,
          ArchiveCommand.class,
          RestoreCommand.class,
          RestoreVolumeCommand.class,
          RestoreRecordsCommand.class,
          ExportCommand.class,
          ImportCommand.class,
          InspectCommand.class,
          RestoreSetAsideCommand.class,
          SchedulerCommand.class,
          BenchCommand.class,
          CheckCommand.class,
          MergeCommand.class,
          CreateAotCacheCommand.class);

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      scope = ScopeType.INHERIT,
      description = "Show this help.")
  boolean helpRequested;

  @Option(names = "--version", versionHelp = true, description = "Show the version.")
  boolean versionRequested;

  private RootCommand() {}

  /**
   * Creates the parser for {@code arguments}. If they name a subcommand it is the only one, because
   * picocli takes longer to inspect all of them than most take to run.
   */
  public static CommandLine createCommandLine(String... arguments) {
    String firstArgument = arguments.length > 0 ? arguments[0] : "";
    List<Class<?>> named =
        SUBCOMMANDS.stream()
            .filter(type -> type.getAnnotation(Command.class).name().equals(firstArgument))
            .toList();
    CommandLine commandLine = new CommandLine(new RootCommand());
    (named.isEmpty() ? SUBCOMMANDS : named).forEach(commandLine::addSubcommand);
    return configure(commandLine);
  }

  /** Gives {@code commandLine} the value syntax and error handling of {@code rejoindb}. */
  public static CommandLine configure(CommandLine commandLine) {
    return commandLine
        .registerConverter(Duration.class, createConverter(Quantities::parseDuration))
        .registerConverter(Path.class, createConverter(PathArguments::parsePath))
        .registerConverter(SlotSet.class, createConverter(SlotSet::parse))
        .registerConverter(Address.class, createConverter(Ports::parseAddress))
        .registerConverter(
            GroupId.class, createConverter(text -> new GroupId(Integer.parseInt(text))))
        .registerConverter(
            MemberName.class,
            createConverter(text -> new MemberName(text.strip().toLowerCase(Locale.ROOT))))
        .setCaseInsensitiveEnumValuesAllowed(true)
        // A value such as --prefix @user is text, not the name of a file of arguments.
        .setExpandAtFiles(false)
        .setUsageHelpWidth(100)
        .setUsageHelpLongOptionsMaxWidth(30)
        .setParameterExceptionHandler((exception, _) -> reportUsageError(exception))
        .setExecutionExceptionHandler((exception, command, _) -> reportFailure(exception, command));
  }

  private static <T> ITypeConverter<T> createConverter(Function<String, T> parser) {
    return text -> {
      try {
        return parser.apply(text);
      } catch (NumberFormatException e) {
        throw new TypeConversionException("expected an integer, but got \"" + text + "\"");
      } catch (IllegalArgumentException | ConfigException e) {
        throw new TypeConversionException(e.getMessage());
      }
    };
  }

  private static int reportUsageError(ParameterException exception) {
    CommandLine command = exception.getCommandLine();
    PrintWriter error = command.getErr();
    error.println("rejoindb: " + exception.getMessage());
    UnmatchedArgumentException.printSuggestions(exception, error);
    error.println("Run '" + command.getCommandSpec().qualifiedName() + " --help' for usage.");
    return ExitCode.USAGE;
  }

  /** Prints an expected failure on one line. Any other is a bug, and keeps its stack trace. */
  private static int reportFailure(Exception exception, CommandLine command) throws Exception {
    String message =
        switch (exception) {
          case ConfigException _, AdminException _, RejoinException _ -> exception.getMessage();
          case IOException failure -> describeIoFailure(failure);
          case UncheckedIOException unchecked ->
              describeIoFailure(requireNonNull(unchecked.getCause()));
          default -> throw exception;
        };
    command.getErr().println("rejoindb: " + message);
    return exception instanceof ConfigException ? ExitCode.USAGE : ExitCode.SOFTWARE;
  }

  /** The JDK's exceptions have only a path as their message. */
  private static String describeIoFailure(IOException failure) {
    return switch (failure) {
      case NoSuchFileException _ -> failure.getMessage() + ": no such file or directory";
      case AccessDeniedException _ -> failure.getMessage() + ": permission denied";
      case FileAlreadyExistsException _ -> failure.getMessage() + ": a file already exists there";
      case BindException _, DiskFullException _, VolumeLockedException _ ->
          String.valueOf(failure.getMessage());
      default -> failure.toString();
    };
  }

  static final class VersionProvider implements CommandLine.IVersionProvider {
    @Override
    public String[] getVersion() {
      return new String[] {
        "RejoinDB " + ProductVersion.CURRENT,
        "Server runtime: " + System.getProperty("rejoindb.serverRuntime", "jvm")
      };
    }
  }
}
