/** Host name resolution for the client, the server and the administration commands. */
package io.rejoindb.dns;
