/** The JSON messages of the administration protocol, shared by the server and the client. */
package io.rejoindb.admin.protocol;
