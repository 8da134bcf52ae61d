/** Makes replies of stored values, and streams those that are large. */
package io.rejoindb.records.reply;
