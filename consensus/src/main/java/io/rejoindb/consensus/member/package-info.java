/** Assembles the parts of a core, and routes each message and each pass to them. */
package io.rejoindb.consensus.member;
