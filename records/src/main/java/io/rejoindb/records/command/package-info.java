/** The data commands: their table, the parsing of their arguments, and their replies. */
package io.rejoindb.records.command;
