/** Processes that run the production core and storage, in place of the server's threads. */
package io.rejoindb.simulation.host;
