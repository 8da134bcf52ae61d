/** The table of all commands, and the handlers of those that work with records of any type. */
package io.rejoindb.records.command;
