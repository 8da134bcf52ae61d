/** The connections from a leader to its standby, for mirrored and for forwarded requests. */
package io.rejoindb.server.standby;
