/** The commands as docs/commands.md states them. It shares no code with the record store. */
package io.rejoindb.simulation.model;
