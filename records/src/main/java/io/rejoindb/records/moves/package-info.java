/**
 * The protocol by which two leaders move slots; see docs/slot-moves.md. Like the request path, on
 * whose write executor it runs, it has no thread, clock or socket of its own.
 */
package io.rejoindb.records.moves;
