package io.rejoindb.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Builds the argument list of a request. Text is encoded as UTF-8. */
final class Arguments {
  private final List<byte[]> values = new ArrayList<>();

  Arguments(String... leadingArguments) {
    addAll(leadingArguments);
  }

  static byte[] encode(String text) {
    return text.getBytes(UTF_8);
  }

  static byte[][] encodeAll(String... arguments) {
    return new Arguments(arguments).toArray();
  }

  Arguments add(byte[] argument) {
    values.add(argument);
    return this;
  }

  Arguments add(String argument) {
    return add(encode(argument));
  }

  Arguments add(long argument) {
    return add(Long.toString(argument));
  }

  Arguments addAll(String[] arguments) {
    for (String argument : arguments) {
      add(argument);
    }
    return this;
  }

  Arguments addAll(byte[][] arguments) {
    values.addAll(Arrays.asList(arguments));
    return this;
  }

  byte[][] toArray() {
    return values.toArray(new byte[0][]);
  }
}
