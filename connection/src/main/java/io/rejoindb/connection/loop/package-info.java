/** Assigns connections to event loops. */
package io.rejoindb.connection.loop;
