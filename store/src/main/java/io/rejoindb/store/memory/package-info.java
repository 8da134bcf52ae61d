/** A store in memory, for the simulator. */
package io.rejoindb.store.memory;
