/**
 * Authenticated, framed connections between the processes of a cluster. The package knows nothing
 * of what the frames hold.
 */
package io.rejoindb.transport;
