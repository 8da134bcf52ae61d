/** The messages of channels, and the protocol in which a process reads them from a group. */
package io.rejoindb.commands.channel;
