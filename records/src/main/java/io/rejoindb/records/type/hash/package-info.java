/** Hashes. */
package io.rejoindb.records.type.hash;
