/**
 * The budget from which all memory held for clients is reserved. It has no thread and no clock: a
 * reservation succeeds, fails, or gets a callback.
 */
package io.rejoindb.platform.memory;
