/** The interfaces between a connection and the back end that executes its commands. */
package io.rejoindb.connection.backend;
