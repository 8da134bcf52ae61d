/** Checks what clients send and receive against the model. */
package io.rejoindb.simulation.history;
