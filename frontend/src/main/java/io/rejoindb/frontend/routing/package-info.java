/** Tells the router of a connection who leads the group. */
package io.rejoindb.frontend.routing;
