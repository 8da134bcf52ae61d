/** Reads requests from a socket and writes replies to it, within the memory budget. */
package io.rejoindb.connection.io;
