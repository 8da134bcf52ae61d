package io.rejoindb.resp.feed;

/** One field of a hash. */
public record HashField(byte[] name, byte[] value) {}
