/** The files of the log archive. Deterministic. */
package io.rejoindb.backup.archive;
