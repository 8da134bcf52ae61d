/** A counted B+ tree in rows, which finds elements by rank. */
package io.rejoindb.records.type.rank;
