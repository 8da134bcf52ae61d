/** Runs Lua scripts on a keyspace. See docs/scripts.md. */
package io.rejoindb.records.script;
