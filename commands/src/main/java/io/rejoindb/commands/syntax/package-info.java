/** Parses the words of a command by Valkey's rules, and reports what is wrong with them. */
package io.rejoindb.commands.syntax;
