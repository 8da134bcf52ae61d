/** Runs seeds and reports on them: the {@code simulate} command. */
package io.rejoindb.simulation.run;
