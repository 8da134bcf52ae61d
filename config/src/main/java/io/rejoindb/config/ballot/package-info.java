/**
 * The ballot that assigns slots to groups: its messages, its coordinator and the assignment
 * function. All of it is deterministic. See docs/slot-moves.md.
 */
package io.rejoindb.config.ballot;
