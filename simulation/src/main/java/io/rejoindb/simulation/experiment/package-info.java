/** Measurements of the real core under the production timeouts. */
package io.rejoindb.simulation.experiment;
