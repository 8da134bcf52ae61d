/** The state that the parts of one core share. */
package io.rejoindb.consensus.state;
