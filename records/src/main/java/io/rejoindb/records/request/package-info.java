/** A client request on its way from a connection to its reply. */
package io.rejoindb.records.request;
