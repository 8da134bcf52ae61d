package io.rejoindb.cli.setup;

import picocli.CommandLine.Command;

/** {@code rejoindb config}. */
@Command(
    name = "config",
    description = "Create the configuration of a cluster.",
    subcommands = ConfigCreateCommand.class)
public final class ConfigCommand {}
