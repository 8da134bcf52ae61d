/** The write-ahead log: checksummed batches in preallocated, recycled segment files. */
package io.rejoindb.storage.log;
