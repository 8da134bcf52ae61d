/**
 * The production gateway and routing engine on simulated sockets, with clients and a checker of
 * their own.
 */
package io.rejoindb.simulation.gateway;
