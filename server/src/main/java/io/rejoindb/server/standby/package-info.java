/** The connections from a leader to its standby, for forwarded requests. */
package io.rejoindb.server.standby;
