/** The interface between a value type and the code that works with records of any type. */
package io.rejoindb.records.type;
