/** The functions that scripts can call. None reaches a file, a socket, a clock or a Java class. */
package io.rejoindb.lua.library;
