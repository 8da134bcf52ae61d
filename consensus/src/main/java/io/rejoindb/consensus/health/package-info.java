/** Measured latencies, and which members they show to be degraded. */
package io.rejoindb.consensus.health;
