/**
 * The linearizability checker. Linearizability is local, so each key is checked by itself. Unique
 * values and revision counters make the search for an order unnecessary: a key with n operations
 * takes O(n log n) time and memory proportional to its writes.
 */
package io.rejoindb.testbed.check;
