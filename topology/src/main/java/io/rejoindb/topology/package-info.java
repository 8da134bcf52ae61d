/**
 * What groups tell one another: leader hints, member addresses and outside watermarks.
 *
 * <p>Each replica dials three pseudo-random replicas of other groups. Leaders and addresses are
 * flooded over these links when they change. Watermarks travel one hop only, so neither their
 * traffic nor their storage grows with the cluster.
 */
package io.rejoindb.topology;
