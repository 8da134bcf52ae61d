/** The rows of a group's secondary indexes, and the commands that read them. */
package io.rejoindb.records.index;
