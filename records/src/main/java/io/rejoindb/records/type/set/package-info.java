/** Sets. */
package io.rejoindb.records.type.set;
