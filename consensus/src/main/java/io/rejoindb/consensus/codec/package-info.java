/**
 * The binary encoding of the model and of peer messages, shared by the wire and the disk. Integers
 * are big-endian and of fixed width. Decoding allocates in proportion to its input, whatever
 * lengths the input claims.
 */
package io.rejoindb.consensus.codec;
