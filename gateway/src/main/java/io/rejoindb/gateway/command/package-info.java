/**
 * Turns a client's commands into commands on single slots, and their replies into those of one
 * standalone server. Like {@link io.rejoindb.gateway.ordering}, it is deterministic.
 */
package io.rejoindb.gateway.command;
