/** The commands that add and remove groups and move slots. */
package io.rejoindb.cli.slots;
