package io.rejoindb.consensus.model;

import java.util.regex.Pattern;

/** A stable name such as {@code orders-17-2}. A name is a hint and proves nothing. */
public record MemberName(String value) implements Comparable<MemberName> {
  public static final int MAX_LENGTH = 128;
  private static final Pattern SYNTAX = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]*");

  public MemberName {
    if (value.length() > MAX_LENGTH || !SYNTAX.matcher(value).matches()) {
      throw new IllegalArgumentException(
          "member name must be 1 to "
              + MAX_LENGTH
              + " letters, digits, '.', '_' or '-', starting with a letter or digit");
    }
  }

  @Override
  public int compareTo(MemberName other) {
    return value.compareTo(other.value);
  }

  @Override
  public String toString() {
    return value;
  }
}
