/** The {@code simulate} command. */
package io.rejoindb.simulation.cli;
