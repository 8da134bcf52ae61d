/** The changes of rows in a log entry, and their annotations. */
package io.rejoindb.store.entry;
