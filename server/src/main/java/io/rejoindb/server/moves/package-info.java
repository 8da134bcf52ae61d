/** Hosts the protocol that moves slots between groups. */
package io.rejoindb.server.moves;
