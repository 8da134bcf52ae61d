/** Small files that are replaced atomically and carry a checksum. */
package io.rejoindb.storage.file;
