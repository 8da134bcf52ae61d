/** Runs the production frontend and request path on simulated threads and sockets. */
package io.rejoindb.simulation.serving;
