/** Fetches snapshots from running Valkey or Redis servers, for an import. */
package io.rejoindb.backup.valkey;
