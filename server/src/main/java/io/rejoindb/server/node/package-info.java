/** The state of a running process, as client connections, gossip and HTTP see it. */
package io.rejoindb.server.node;
