/** The actors outside a group: the scheduler, the operator, {@code init} and the clients. */
package io.rejoindb.simulation.control;
