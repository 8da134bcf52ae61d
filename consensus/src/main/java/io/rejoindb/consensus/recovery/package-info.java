/** Rules 4, 5 and 7: how a group that has lost its proven quorum proves its disks again. */
package io.rejoindb.consensus.recovery;
