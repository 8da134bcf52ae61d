/** Ordered rows: their keys, and the interfaces that read them. */
package io.rejoindb.store;
