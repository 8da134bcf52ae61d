/** The values of Lua, their conversions, and the errors and limits that all other parts share. */
package io.rejoindb.lua.value;
