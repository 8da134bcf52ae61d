/**
 * Keeps the order of one client connection's commands over calls that are retried independently. It
 * has no thread, clock or socket of its own, so the simulator runs it unchanged.
 */
package io.rejoindb.gateway.ordering;
