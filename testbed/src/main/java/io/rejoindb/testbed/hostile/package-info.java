/** Seeded traffic that keeps every documented limit, yet strains a leader's memory and time. */
package io.rejoindb.testbed.hostile;
