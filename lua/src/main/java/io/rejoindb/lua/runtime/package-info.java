/** Executes compiled functions, and meters their work, memory and recursion. */
package io.rejoindb.lua.runtime;
