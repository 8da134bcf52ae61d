/** Decides what the archiver requests, writes and reports. Deterministic. */
package io.rejoindb.backup.archiver;
