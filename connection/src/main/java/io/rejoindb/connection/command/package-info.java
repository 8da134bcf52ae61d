/** The commands that need no record, and that every back end has. */
package io.rejoindb.connection.command;
