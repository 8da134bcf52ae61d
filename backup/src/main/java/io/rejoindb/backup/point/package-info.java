/** Chooses a state that the backups and the archive determine, and replays to it. Deterministic. */
package io.rejoindb.backup.point;
