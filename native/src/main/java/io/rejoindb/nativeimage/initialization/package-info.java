/** Decides which static initializers the builder runs, and which run in each process. */
package io.rejoindb.nativeimage.initialization;
