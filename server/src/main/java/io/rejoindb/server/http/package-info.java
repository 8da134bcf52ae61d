/** The HTTP port of a process: administration as JSON, probes and Prometheus metrics. */
package io.rejoindb.server.http;
