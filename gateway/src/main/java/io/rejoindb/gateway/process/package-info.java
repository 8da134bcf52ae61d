/** The gateway process: its threads, ports, files and stop. */
package io.rejoindb.gateway.process;
