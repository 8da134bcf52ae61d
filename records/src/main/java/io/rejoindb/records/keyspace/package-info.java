/** Strings, hashes, versions, expiry and tokens, laid out as rows. */
package io.rejoindb.records.keyspace;
