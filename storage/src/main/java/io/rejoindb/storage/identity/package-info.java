/** Whose a volume is, what it has promised, and which directory holds its data. */
package io.rejoindb.storage.identity;
