package io.rejoindb.benchmarks.jraft;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;

/** A request or a reply. Replies repeat the request's id and may arrive in any order. */
public record Frame(int id, Type type, byte[] key, byte[] value) {
  private static final byte[] EMPTY = {};
  private static final Type[] TYPES = Type.values();

  /** Three kinds of request, then the kinds of reply. */
  public enum Type {
    PUT,
    GET,
    /** Answered with the text {@code LEADER_TERM APPLIED_INDEX}; a follower has term 0. */
    STATUS,
    OK,
    NOT_FOUND,
    NOT_APPLIED,
    UNKNOWN_OUTCOME
  }

  public static Frame create(int id, Type type) {
    return new Frame(id, type, EMPTY, EMPTY);
  }

  public Frame withKey(byte[] newKey) {
    return new Frame(id, type, newKey, value);
  }

  public Frame withValue(byte[] newValue) {
    return new Frame(id, type, key, newValue);
  }

  public static Frame read(DataInputStream input) throws IOException {
    return new Frame(input.readInt(), TYPES[input.readByte()], readBytes(input), readBytes(input));
  }

  public void write(DataOutputStream output) throws IOException {
    output.writeInt(id);
    output.writeByte(type.ordinal());
    output.writeInt(key.length);
    output.write(key);
    output.writeInt(value.length);
    output.write(value);
  }

  private static byte[] readBytes(DataInputStream input) throws IOException {
    byte[] bytes = new byte[input.readInt()];
    input.readFully(bytes);
    return bytes;
  }
}
