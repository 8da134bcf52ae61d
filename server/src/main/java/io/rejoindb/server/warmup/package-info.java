/** Runs a leader's code on a follower, on data in memory, before the follower has to lead. */
package io.rejoindb.server.warmup;
