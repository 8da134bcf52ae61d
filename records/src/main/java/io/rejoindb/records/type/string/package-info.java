/** Strings and counters. */
package io.rejoindb.records.type.string;
