/** Records and their changes as JSON lines. */
package io.rejoindb.cli.feed;
