package io.rejoindb.resp.feed;

/** One field of a hash, or one element of another collection. */
public record HashField(byte[] name, byte[] value) {}
