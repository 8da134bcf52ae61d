/** Spreads the leaders of all groups over the machines, without a coordinator. */
package io.rejoindb.server.balance;
