/** Compiles Lua 5.1 source, in one pass, to instructions for a stack machine. */
package io.rejoindb.lua.compiler;
