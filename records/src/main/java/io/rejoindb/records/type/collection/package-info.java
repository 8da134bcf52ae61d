/**
 * What hashes, sets, sorted sets and lists share: each maps the names of its elements to values.
 */
package io.rejoindb.records.type.collection;
