package io.rejoindb.records.keyspace;

/** One field of a hash. */
public record HashField(byte[] name, byte[] value) {}
