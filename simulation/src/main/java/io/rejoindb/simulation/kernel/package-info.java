/** Virtual time, seeded randomness, the trace and the counters that one run shares. */
package io.rejoindb.simulation.kernel;
