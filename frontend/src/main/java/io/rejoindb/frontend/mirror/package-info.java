/** Sends a sample of a leader's requests to its standby. */
package io.rejoindb.frontend.mirror;
