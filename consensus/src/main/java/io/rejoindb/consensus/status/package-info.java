/** What a core shows to operators, logs and tests. */
package io.rejoindb.consensus.status;
