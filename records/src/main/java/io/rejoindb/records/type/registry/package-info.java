/** The list of all value types. */
package io.rejoindb.records.type.registry;
