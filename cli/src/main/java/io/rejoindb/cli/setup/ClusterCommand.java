package io.rejoindb.cli.setup;

import picocli.CommandLine.Command;

/** {@code rejoindb cluster}. */
@Command(
    name = "cluster",
    description = "Run a local cluster.",
    subcommands = ClusterUpCommand.class)
public final class ClusterCommand {}
