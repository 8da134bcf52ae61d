package io.rejoindb.resp.search;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SearchSyntaxTest {
  private static final IndexDefinition ORDERS =
      IndexDefinition.parse(
          7,
          splitWords(
              "orders ON HASH PREFIX 2 a: b: SCORE 1.0 SCHEMA state TAG due AS deadline NUMERIC"
                  + " SORTABLE code TAG SEPARATOR ; CASESENSITIVE PARTITIONED"));

  @ParameterizedTest
  @CsvSource(
      delimiterString = " => ",
      quoteCharacter = '`',
      textBlock =
          """
          * => true
          @state:{shipped} => true
          @state:{ SHIPPED } => true
          @state:{zÜrich hub} => true
          @state:{lost | late} => true
          @state:{lost} => false
          @state:{ship} => false
          @state:{\\%a% | "w'a?'" | 5% | %5} => false
          @state:{late} @state:{shipped} => true
          @code:{A,1} => true
          @code:{a,1} => false
          @code:{B\\|2} => true
          @code:{"B|2"} => true
          @code:{$code} => true
          @deadline:[-inf +inf] => true
          @deadline:[-5.5 -5.5] => true
          @deadline:[-5.5] => true
          @deadline:[(-5.5 0] => false
          @deadline:[-6, (-5.5] => false
          @deadline:[0 -10] => false
          @deadline:[$min 1e3] => true
          ((@state:{late}) @deadline:[-6 -5]) => true
          @state:{late} @deadline:[0 1] => false
          """)
  void evaluatesQuery(String text, boolean isExpectedToMatch) {
    SearchQuery query = parseQuery(text);
    List<byte[]> texts =
        List.of(encode("Shipped, late,,Zürich Hub"), encode("-5.5"), encode("A,1;B|2"));
    List<List<byte[]>> values =
        IntStream.range(0, texts.size())
            .mapToObj(index -> ORDERS.getFields().get(index).encodeValues(texts.get(index)))
            .toList();

    assertThat(query.matches(values)).isEqualTo(isExpectedToMatch);
    assertThat(query.matches(query.selectValues(ORDERS, texts::get))).isEqualTo(isExpectedToMatch);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "hello",
        "-@state:{a}",
        "@state:{a} | @state:{b}",
        "@state:{a*}",
        "@state:{w'a?'}",
        "@state:{b | w'a|b'}",
        "@state:{ %a% }",
        "@state:{}",
        "@state:{a",
        "@state:[1 2]",
        "@state:a",
        "@deadline:{1}",
        "@deadline:[a b]",
        "@deadline:[(1]",
        "@deadline:[1 2 3]",
        "@due:[1 2]",
        "@code:{$missing}",
        "(@state:{a}",
        "@state:{a})",
        "*=>[KNN 3 @v $b]"
      })
  void refusesUnsupportedQuery(String text) {
    assertThatThrownBy(() -> parseQuery(text)).isInstanceOf(SearchException.class);
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = " => ",
      textBlock =
          """
          i ON JSON SCHEMA a TAG => only ON HASH
          i SCHEMA a TEXT => TEXT
          i FILTER x SCHEMA a TAG => FILTER
          i SCHEMA a TAG a NUMERIC => twice
          i SCHEMA a TAG INDEXMISSING => INDEXMISSING
          i SCHEMA a TAG SEPARATOR ab => one ASCII character
          i PREFIX 9 a SCHEMA a TAG => fewer than 9
          i SCHEMA => a field name
          """)
  void refusesUnsupportedDefinition(String words, String expectedMessage) {
    assertThatThrownBy(() -> IndexDefinition.parse(1, splitWords(words)))
        .hasMessageContaining(expectedMessage);
  }

  @ParameterizedTest
  @ValueSource(strings = {"Βόλος", "Άγιος Νικόλαος", "Πειραιάς-2", "Θεσσαλονίκης"})
  void tagMatchesInEitherCaseOfAFinalSigma(String word) {
    List<String> spellings =
        List.of(word, word.toUpperCase(Locale.ROOT), word.toLowerCase(Locale.ROOT));
    for (String stored : spellings) {
      for (String tag : spellings) {
        SearchQuery query = parseQuery("@state:{" + tag + "}");
        assertThat(query.matches(query.selectValues(ORDERS, index -> encode(stored))))
            .as("%s finds %s", tag, stored)
            .isTrue();
      }
    }
  }

  @Test
  void conditionsShareARepeatedParameter() {
    SearchQuery query = parseWithLargeParameters("@state:{$0}".repeat(32));

    assertThat(query.conditions())
        .hasSize(32)
        .allSatisfy(condition ->
            assertThat(condition.ranges().get(0))
                .isSameAs(query.conditions().get(0).ranges().get(0)));
  }

  /** The parameters are named 0 to 39. */
  private static SearchQuery parseWithLargeParameters(String query) {
    Stream<String> parameters =
        IntStream.range(0, 40)
            .boxed()
            .flatMap(index -> Stream.of(index.toString(), index + "t".repeat(65_000)));
    List<byte[]> arguments =
        Stream.concat(Stream.of("orders", query, "PARAMS", "80"), parameters)
            .map(word -> encode(word))
            .toList();
    return SearchQuery.parse(SearchRequest.parse(arguments), ORDERS);
  }

  @Test
  void refusesAQueryThatExpandsBeyondItsLimits() {
    String allParameters =
        IntStream.range(0, 40)
            .mapToObj(index -> "$" + index)
            .collect(Collectors.joining("|", "@state:{", "}"));

    assertThatThrownBy(() -> parseWithLargeParameters(allParameters))
        .hasMessageContaining("distinct tags");
    assertThatThrownBy(() -> parseQuery("@state:{" + "ως ".repeat(100) + "}"))
        .hasMessageContaining("spellings");
  }

  @Test
  void catalogSurvivesEncoding() {
    IndexCatalog decoded =
        IndexCatalog.decode(new IndexCatalog(3, -4, List.of(ORDERS.markDropping())).encode());

    assertThat(decoded.version()).isEqualTo(3);
    assertThat(decoded.findDefinition("orders")).isNull();
    IndexDefinition definition = decoded.definitions().get(0);
    assertThat(definition.getId()).isEqualTo(7);
    assertThat(definition.getPrefixes()).containsExactly("a:", "b:");
    assertThat(definition.getFields()).isEqualTo(ORDERS.getFields());
  }

  @Property
  void encodedNumbersKeepTheirOrder(@ForAll double first, @ForAll double second) {
    int comparison =
        IndexValues.ORDER.compare(
            IndexValues.encodeNumber(first, 0), IndexValues.encodeNumber(second, 0));

    assertThat(Integer.signum(comparison)).isEqualTo((int) Math.signum(first - second));
  }

  @Property
  void encodedTagsKeepTheirOrderBeforeAnyKey(@ForAll byte[] common, @ForAll byte[] suffix) {
    byte[] first = ByteBuffer.allocate(common.length + 2).put((byte) 1).put(common).array();
    byte[] second =
        ByteBuffer.allocate(first.length + suffix.length + 1).put(first).put(suffix).array();
    byte[] limit =
        IndexValues.createTagLimit(
            requireNonNull(IndexValues.encodeTag(first, 0, first.length, true)));

    assertThat(
            IndexValues.ORDER.compare(limit, IndexValues.encodeTag(second, 0, second.length, true)))
        .isNotPositive();
  }

  private static SearchQuery parseQuery(String text) {
    List<byte[]> words = new ArrayList<>(splitWords("orders PARAMS 4 code B|2 min -6 DIALECT 2"));
    words.add(1, encode(text));
    return SearchQuery.parse(SearchRequest.parse(words), ORDERS);
  }

  private static List<byte[]> splitWords(String text) {
    return Arrays.stream(text.split(" ", -1)).map(SearchSyntaxTest::encode).toList();
  }

  private static byte[] encode(String text) {
    return text.getBytes(UTF_8);
  }
}
