/** Addresses, connections and links that lose, delay, duplicate and reorder messages. */
package io.rejoindb.simulation.network;
