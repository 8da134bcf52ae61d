package io.rejoindb.commands.spec;

/** A command with its name and arguments, which {@link CommandSpec#validate} has accepted. */
public record Invocation(CommandSpec spec, byte[][] words) {}
