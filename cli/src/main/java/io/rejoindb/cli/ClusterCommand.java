package io.rejoindb.cli;

import picocli.CommandLine.Command;

/** {@code rejoindb cluster}. */
@Command(
    name = "cluster",
    description = "Run a local cluster.",
    subcommands = ClusterUpCommand.class)
final class ClusterCommand {}
