/** The changes that a leader has proposed, on top of the rows that its store has applied. */
package io.rejoindb.store.overlay;
