/** The clients of a seed, and what they require of the group once it has converged. */
package io.rejoindb.simulation.client;
