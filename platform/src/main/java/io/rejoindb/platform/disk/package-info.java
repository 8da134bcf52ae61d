/** The file abstraction under a volume, and its implementation on a local directory. */
package io.rejoindb.platform.disk;
