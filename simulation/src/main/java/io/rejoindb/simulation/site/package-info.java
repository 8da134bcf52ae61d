/**
 * A whole site in virtual time. Groups share nothing but gossip, so the real cores of each group
 * run on their own first, and their events are then replayed to the gossip agents of all replicas.
 */
package io.rejoindb.simulation.site;
