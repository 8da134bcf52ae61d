/** The primitives of RDB, the format of Valkey's snapshot files and of {@code DUMP}. */
package io.rejoindb.records.rdb;
