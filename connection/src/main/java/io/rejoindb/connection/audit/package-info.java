/** Logs what an operator must be able to trace to a client. */
package io.rejoindb.connection.audit;
