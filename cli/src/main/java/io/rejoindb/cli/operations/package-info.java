/** The commands that inspect, restart and repair a cluster. */
package io.rejoindb.cli.operations;
