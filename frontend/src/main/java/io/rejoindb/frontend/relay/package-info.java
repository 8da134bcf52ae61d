/** The relaying of requests to other groups, for a library that redirections would reorder. */
package io.rejoindb.frontend.relay;
