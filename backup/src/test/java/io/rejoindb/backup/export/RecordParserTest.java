package io.rejoindb.backup.export;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rejoindb.records.row.RecordLimits;
import io.rejoindb.resp.feed.Change;
import io.rejoindb.resp.feed.HashField;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RecordParserTest {
  @TempDir Path directory;

  @Test
  void refusesALineThatExceedsTheLimit() throws IOException {
    Path file = directory.resolve("input");
    try (RandomAccessFile sparseFile = new RandomAccessFile(file.toFile(), "rw")) {
      sparseFile.setLength(3L << 30);
    }

    try (RecordParser parser = new RecordParser(file)) {
      assertThatThrownBy(parser::readPart)
          .hasMessageStartingWith(file + ":1: the line has more than");
    }
  }

  @Test
  void skipsABlankLineAfterAByteOrderMark() throws IOException {
    Path file =
        Files.writeString(
            directory.resolve("input"),
            "\uFEFF\r\n{\"kind\":\"set\",\"key\":\"a\",\"value\":\"1\"}");

    try (RecordParser parser = new RecordParser(file)) {
      assertThat(parser.readPart()).isInstanceOf(Change.StringWrite.class);
    }
  }

  @Test
  void refusesAnExportedHashThatLacksItsLastLine() throws IOException {
    byte[] key = {'h'};
    List<HashField> fields = List.of(new HashField(key, key));
    StringWriter text = new StringWriter();
    RecordPrinter printer = new RecordPrinter(text);
    printer.addPart(new Change.HashWrite(key, 1, 0, null, fields, List.of()));
    printer.addPart(new Change.HashWrite(key, 1, 0, key, fields, List.of()));
    printer.writeLastLine();
    String firstLine = text.toString().lines().findFirst().orElseThrow() + "\n";

    assertThat(countParts(text.toString())).isEqualTo(2);
    assertThatThrownBy(() -> countParts(firstLine)).hasMessageContaining("ends within a hash");
    assertThatThrownBy(() -> countParts(firstLine + text))
        .hasMessageContaining(":2: expected an hpatch");
  }

  @Test
  void readsAnExportedMemberOfTheLargestSize() throws IOException {
    byte[] member = new byte[RecordLimits.MAX_VALUE_BYTES];
    Arrays.fill(member, (byte) 'm');
    List<HashField> elements = List.of(new HashField(member, new byte[] {'1'}));
    StringWriter text = new StringWriter();
    RecordPrinter printer = new RecordPrinter(text);
    printer.addPart(
        new Change.CollectionWrite(new byte[] {'z'}, 1, 0, null, "zset", elements, List.of()));
    printer.writeLastLine();

    assertThat(countParts(text.toString())).isEqualTo(1);
  }

  private int countParts(String text) throws IOException {
    try (RecordParser parser =
        new RecordParser(Files.writeString(directory.resolve("input"), text))) {
      int partCount = 0;
      while (parser.readPart() != null) {
        partCount++;
      }
      return partCount;
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          [1] | the line must be a JSON object
          {"kind":"set","key":"a","value":"1"} x | invalid JSON
          {"kind":"delete","key":"a"} | kind must be
          {"kind":"set","key":"a"} | value must be a string
          {"kind":"set","key":1,"value":"1"} | key must be a string
          {"kind":"set","key":"a","value":"1","ttl":5} | unknown property "ttl"
          {"kind":"set","key":"a","value":"1","expiry":-1} | expiry must be
          {"kind":"set","key":"a","value":"1","expiry":1799412000} | expiry must be
          {"kind":"set","key":"a","value":{"base64":"!"}} | base64
          {"kind":"set","key":"a","value":"\\ud800"} | Unpaired surrogate
          {"kind":"set","key":"a","value":"é"} | not valid UTF-8
          {"kind":"set","key":"LONG","value":""} | key has 5000 bytes
          {"kind":"set","key":"a","value":"1","k\\u0065y":"b"} | repeated property "key"
          {"kind":"set","key":"a","value":{"base64":"","base64":"MQ=="}} | repeated property "base64"
          {"kind":"hash","key":"a","fields":{"key":"1","f":"1","f":"2"}} | repeated property "f"
          {"kind":"hash","key":"a","fields":{"f":"1"},"base64_fields":{"Zg==":"2"}} | base64_fields repeats a field's name as "Zg=="
          {"kind":"hash","key":"a","fields":{"f":"1"},"more":1} | more must be true or false
          {"kind":"hash","key":"a","fields":{}} | a hash needs a field
          {"kind":"hpatch","key":"a","base":"a","fields":{"f":"1"}} | must continue the hash
          {"kind":"hpatch","key":"h","base":"h","expiry":1799412000000} | must have the expiry of its hash, 0
          """)
  void namesTheLineAndTheCause(String line, String expectedMessage) throws IOException {
    Path file = directory.resolve("input");
    Files.writeString(
        file,
        "{\"kind\":\"hash\",\"key\":\"h\",\"fields\":{\"f\":\"\"}}\n\n"
            + line.replace("LONG", "k".repeat(5000)),
        ISO_8859_1);

    try (RecordParser parser = new RecordParser(file)) {
      assertThat(parser.readPart()).isInstanceOf(Change.HashWrite.class);
      assertThatThrownBy(parser::readPart)
          .hasMessageStartingWith(file + ":3: ")
          .hasMessageContaining(expectedMessage);
    }
  }
}
