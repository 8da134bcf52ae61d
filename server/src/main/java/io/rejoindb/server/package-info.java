/** The entry point of replica and witness processes, their options and their exit codes. */
package io.rejoindb.server;
