/** Sizes the generations of the serial collector. */
package io.rejoindb.nativeimage.heap;
