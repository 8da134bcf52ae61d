/**
 * Connects the cores of this process to every core of the same group that it can reach. Everything
 * here is confined to the core event loop.
 */
package io.rejoindb.server.network;
