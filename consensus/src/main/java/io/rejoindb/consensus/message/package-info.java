/** Messages between the processes of one group. Any may be lost, duplicated or reordered. */
package io.rejoindb.consensus.message;
