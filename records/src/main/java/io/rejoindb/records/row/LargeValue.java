package io.rejoindb.records.row;

/** A value to stage, and the slot of the key that may store it. */
public record LargeValue(int slot, byte[] content) {}
