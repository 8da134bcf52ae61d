/** Runs consensus cores on the core event loop. */
package io.rejoindb.server.core;
