/** Online backup of a cluster to a directory, and restore as a cluster with a new identity. */
package io.rejoindb.backup;
