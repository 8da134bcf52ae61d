/** Scripted traces for the states that random search rarely reaches. */
package io.rejoindb.simulation.scenario;
