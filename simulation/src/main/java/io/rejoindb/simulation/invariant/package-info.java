/** The safety properties, one class each, and the accounting of the fault bound they hold under. */
package io.rejoindb.simulation.invariant;
