/** Runs seeds and sums up their results. */
package io.rejoindb.simulation.run;
