/**
 * Runs the blocking volume code on threads, behind the core's asynchronous storage port, and
 * transfers images between processes.
 */
package io.rejoindb.server.volume;
