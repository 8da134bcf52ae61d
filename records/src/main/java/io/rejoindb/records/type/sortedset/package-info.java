/** Sorted sets. */
package io.rejoindb.records.type.sortedset;
