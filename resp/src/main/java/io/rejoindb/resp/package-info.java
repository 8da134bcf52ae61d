/** The RESP2 and RESP3 wire format, and the mapping of keys to hash slots. */
package io.rejoindb.resp;
