/** Linearizable reads without clocks. */
package io.rejoindb.consensus.reads;
