/** The wall-clock time on which a majority of a group's data voters agrees. */
package io.rejoindb.consensus.clock;
