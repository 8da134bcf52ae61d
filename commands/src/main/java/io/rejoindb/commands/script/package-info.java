/** Compiles Lua scripts, and keeps their sources for {@code EVALSHA}. */
package io.rejoindb.commands.script;
