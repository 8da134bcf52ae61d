/** The fake scheduler: it injects the faults of a seeded plan into a cluster of real processes. */
package io.rejoindb.testbed.scheduler;
