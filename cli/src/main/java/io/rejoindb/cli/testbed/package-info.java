/** The commands that generate load and faults, and check histories. */
package io.rejoindb.cli.testbed;
