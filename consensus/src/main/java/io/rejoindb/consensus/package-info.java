/**
 * The deterministic consensus core. It uses no thread, clock, socket, file or global random source.
 */
package io.rejoindb.consensus;
