/** The state that the commands of a connection read and change. */
package io.rejoindb.connection.session;
