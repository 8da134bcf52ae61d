/** Rules 2 and 3 at the leader: which membership comes next. */
package io.rejoindb.consensus.membership;
