/** The disk format of records: the keys and values of their rows, and their size limits. */
package io.rejoindb.records.row;
