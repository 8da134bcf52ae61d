/** The faults of a seeded run: which are enabled, when they occur and what they do. */
package io.rejoindb.simulation.fault;
