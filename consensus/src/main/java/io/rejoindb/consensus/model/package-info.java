/** Immutable values that the core, the storage and the wire share. */
package io.rejoindb.consensus.model;
