/** What a replica keeps for all connections, and for each one. */
package io.rejoindb.frontend.state;
