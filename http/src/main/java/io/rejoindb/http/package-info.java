/** The HTTP port of a process: its connections, and metrics in the Prometheus format. */
package io.rejoindb.http;
