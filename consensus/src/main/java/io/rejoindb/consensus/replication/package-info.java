/** Log replication: what a leader sends, and how followers and witnesses answer. */
package io.rejoindb.consensus.replication;
