package io.rejoindb.records.row;

import static io.rejoindb.consensus.model.Invariants.checkInvariant;
import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The first byte of a record. It has the id of the type in its upper five bits, and the layout in
 * its lower three. Strings and hashes keep the codes 1 to 4 that they had before format 6.
 */
public record Encoding(int typeId, Layout layout) {
  public static final int STRING_TYPE_ID = 0;
  public static final int HASH_TYPE_ID = 1;
  public static final int TYPE_ID_COUNT = 32;

  private static final int LAYOUT_BITS = 3;
  private static final List<Encoding> UNTAGGED_ENCODINGS =
      List.of(
          new Encoding(STRING_TYPE_ID, Layout.BYTES),
          new Encoding(HASH_TYPE_ID, Layout.PACKED_ELEMENTS),
          new Encoding(HASH_TYPE_ID, Layout.HASHED_ELEMENTS),
          new Encoding(STRING_TYPE_ID, Layout.CHUNKS));
  private static final @Nullable Encoding[] ENCODINGS_BY_CODE = createTable();

  public static Encoding decode(byte code) {
    return requireNonNull(ENCODINGS_BY_CODE[Byte.toUnsignedInt(code)], "unknown record encoding");
  }

  public byte getCode() {
    if (typeId > HASH_TYPE_ID) {
      return (byte) (typeId << LAYOUT_BITS | layout.ordinal());
    }
    int index = UNTAGGED_ENCODINGS.indexOf(this);
    checkInvariant(index >= 0, "a string or a hash has one of its own layouts", this);
    return (byte) (index + 1);
  }

  private static @Nullable Encoding[] createTable() {
    List<Encoding> encodings = new ArrayList<>(UNTAGGED_ENCODINGS);
    for (int typeId = HASH_TYPE_ID + 1; typeId < TYPE_ID_COUNT; typeId++) {
      for (Layout layout : Layout.values()) {
        encodings.add(new Encoding(typeId, layout));
      }
    }
    @Nullable Encoding[] table = new Encoding[TYPE_ID_COUNT << LAYOUT_BITS];
    encodings.forEach(encoding -> table[Byte.toUnsignedInt(encoding.getCode())] = encoding);
    return table;
  }
}
