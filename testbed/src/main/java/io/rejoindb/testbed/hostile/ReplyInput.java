package io.rejoindb.testbed.hostile;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;

/** Compares RESP2 replies as they arrive, so that a reply of any size takes little memory. */
final class ReplyInput {
  private final InputStream source;
  private final byte[] buffer = new byte[32 << 10];
  private int position;
  private int limit;

  ReplyInput(InputStream source) {
    this.source = source;
  }

  /** Returns the next line, without its CRLF. */
  String readLine() throws IOException {
    StringBuilder line = new StringBuilder();
    for (fillBuffer(); buffer[position] != '\n'; fillBuffer()) {
      line.append((char) buffer[position++]);
    }
    position++;
    return line.toString().stripTrailing();
  }

  void expectLine(String expectedLine) throws IOException {
    String line = readLine();
    if (!line.equals(expectedLine)) {
      throw new UnexpectedReplyException(expectedLine, line);
    }
  }

  /** Returns the next bulk string, which must be a single line of text. */
  String readShortBulk() throws IOException {
    String header = readLine();
    if (!header.startsWith("$")) {
      throw new UnexpectedReplyException("a bulk string", header);
    }
    return readLine();
  }

  void expectBulk(String expectedText) throws IOException {
    expectBulk(expectedText.getBytes(UTF_8));
  }

  void expectBulk(byte[] expected) throws IOException {
    expectLine("$" + expected.length);
    for (int offset = 0; offset < expected.length; ) {
      fillBuffer();
      int count = Math.min(limit - position, expected.length - offset);
      if (!Arrays.equals(buffer, position, position + count, expected, offset, offset + count)) {
        throw new UnexpectedReplyException(
            "the stored " + expected.length + " bytes", "other bytes after offset " + offset);
      }
      position += count;
      offset += count;
    }
    expectLine("");
  }

  private void fillBuffer() throws IOException {
    if (position == limit) {
      position = 0;
      limit = source.read(buffer);
      if (limit < 0) {
        throw new EOFException("the server closed the connection");
      }
    }
  }
}
