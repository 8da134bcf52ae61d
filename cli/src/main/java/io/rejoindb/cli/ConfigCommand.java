package io.rejoindb.cli;

import picocli.CommandLine.Command;

/** {@code rejoindb config}. */
@Command(
    name = "config",
    description = "Create the configuration of a cluster.",
    subcommands = ConfigCreateCommand.class)
final class ConfigCommand {}
