/** Decides whether a request is executed, held, redirected or forwarded to the leader. */
package io.rejoindb.records.routing;
