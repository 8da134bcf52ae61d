/** The specifications of the data commands: everything about a command except its handler. */
package io.rejoindb.commands.spec;
