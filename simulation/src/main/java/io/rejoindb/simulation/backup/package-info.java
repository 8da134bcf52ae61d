/** Runs the archiver and backups beside the groups of a run, and checks every restore. */
package io.rejoindb.simulation.backup;
