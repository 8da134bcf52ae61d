/**
 * The interfaces through which the core acts. The core calls them on its one thread. An
 * implementation never blocks and never calls back into the core from within the call: it runs each
 * callback later, on the core's thread, as an event.
 */
package io.rejoindb.consensus.port;
