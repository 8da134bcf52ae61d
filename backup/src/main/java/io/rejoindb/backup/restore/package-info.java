/** Writes a restore point to stores, volumes and a new cluster. */
package io.rejoindb.backup.restore;
