/**
 * Volumes: identity, log and state store. Everything here blocks, starts no thread and reads no
 * clock, so that the server and the simulator run the same code.
 */
package io.rejoindb.storage;
