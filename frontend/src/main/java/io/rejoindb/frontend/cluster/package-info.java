/** The slot map and the redirections, as cluster clients get them. */
package io.rejoindb.frontend.cluster;
