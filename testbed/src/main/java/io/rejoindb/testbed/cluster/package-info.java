/** Runs real replica and witness processes, and controls their volumes, addresses and links. */
package io.rejoindb.testbed.cluster;
