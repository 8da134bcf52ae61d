/** Joins client connections to the routing engine. The simulator runs it on simulated sockets. */
package io.rejoindb.gateway.session;
