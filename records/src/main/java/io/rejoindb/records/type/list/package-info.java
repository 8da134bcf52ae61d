/** Lists. */
package io.rejoindb.records.type.list;
