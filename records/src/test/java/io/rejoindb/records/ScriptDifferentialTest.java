package io.rejoindb.records;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Runs the same generated scripts here and in Valkey, and compares the replies. */
class ScriptDifferentialTest extends ServingFixture {
  private static final int SCRIPT_COUNT =
      Integer.getInteger("rejoindb.differential.scripts", 4_000);

  @Test
  void repliesEqualThoseOfValkey() throws IOException {
    ScriptGenerator generator = new ScriptGenerator(Long.getLong("rejoindb.differential.first", 1));
    List<String> differences = new ArrayList<>();
    int compiledCount = 0;
    try (ValkeyServer valkey = ValkeyServer.start(directory.resolve("valkey"))) {
      for (int index = 0; index < SCRIPT_COUNT && differences.size() < 25; index++) {
        String script =
            index % 10 == 0
                ? generator.drawResultScript()
                : ScriptGenerator.createScript(generator.drawStep());
        byte[][] words = TestConnection.splitWords("EVAL - 2 {t}a {t}b");
        words[1] = script.getBytes(ISO_8859_1);
        String expected = TestConnection.format(valkey.execute(words));
        String actual = TestConnection.format(client.execute(words));
        compiledCount += expected.startsWith("ERR Error compiling") ? 0 : 1;
        if (!actual.equals(expected)) {
          differences.add(
              "%n%.600s%n  expected %.400s%n  got      %.400s"
                  .formatted(
                      script.substring(script.lastIndexOf("meta)\n") + 6), expected, actual));
        }
      }
    }
    assertThat(differences).isEmpty();
    assertThat(compiledCount).isGreaterThan(SCRIPT_COUNT * 9 / 10);
  }
}
