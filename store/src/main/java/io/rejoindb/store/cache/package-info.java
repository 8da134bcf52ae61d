/** The cache of hot rows, which is outside the heap. */
package io.rejoindb.store.cache;
