/** Runs backups and the archiver against a live cluster, with threads, sockets and real clocks. */
package io.rejoindb.backup.live;
