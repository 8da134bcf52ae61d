/** Streams and their consumer groups. */
package io.rejoindb.records.type.stream;
