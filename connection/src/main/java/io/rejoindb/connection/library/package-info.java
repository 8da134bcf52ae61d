/** What the replicas and the gateway know about stock client libraries. */
package io.rejoindb.connection.library;
