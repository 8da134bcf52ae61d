/**
 * Images: a checkpoint of the state store, optionally with the log that follows it. An image never
 * holds a volume's identity, generations or term.
 */
package io.rejoindb.storage.image;
