/** The {@code rejoindb} command: one class per subcommand, which parses and prints. */
package io.rejoindb.cli;
