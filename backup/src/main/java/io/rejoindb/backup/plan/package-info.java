/** Decides which groups a backup copies, and when it is complete. Deterministic. */
package io.rejoindb.backup.plan;
