/** The background work that completes a group's indexes. */
package io.rejoindb.records.index.build;
