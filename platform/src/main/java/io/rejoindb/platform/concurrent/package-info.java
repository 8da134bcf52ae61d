/** Single-threaded task loops and their timers, which a server or the simulator provides. */
package io.rejoindb.platform.concurrent;
