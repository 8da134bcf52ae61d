/** Logs published messages with their transactions, and keeps the recent ones for subscribers. */
package io.rejoindb.records.channel;
