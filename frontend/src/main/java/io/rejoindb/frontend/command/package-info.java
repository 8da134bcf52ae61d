/** Interprets a connection's commands, and executes those that need no record. */
package io.rejoindb.frontend.command;
