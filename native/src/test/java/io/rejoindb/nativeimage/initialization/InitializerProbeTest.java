package io.rejoindb.nativeimage.initialization;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class InitializerProbeTest {
  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "System.nanoTime()",
        "java.time.Instant.now()",
        "System.getenv(\"HOME\")",
        "Long.getLong(\"size\", 1)",
        "Runtime.getRuntime().availableProcessors()",
        "Runtime.getRuntime().maxMemory()",
        "ProcessHandle.current().pid()",
        "Math.random()",
        "UUID.randomUUID()",
        "new Random().nextLong()",
        "new Random() {}",
        "new java.security.SecureRandom().generateSeed(8)",
        "java.util.concurrent.ThreadLocalRandom.current().nextLong()",
        "new java.io.File(\"/proc/meminfo\").exists()",
        "Optional.<Long>empty().orElseGet(System::nanoTime)",
        "Optional.<Long>empty().orElseGet(() -> System.nanoTime())",
        "System.class.getMethods()[0].invoke(null)"
      })
  void defersAnImpureInitializerEvenIfItCatchesEverything(String expression) throws IOException {
    String source =
        "class A { static Object value; static { try { value = %s; } catch (Throwable t) {} } }"
            .formatted(expression);

    assertThat(probeSource(source, List.of(), "A"))
        .hasEntrySatisfying("sample.A", reason -> assertThat(reason).contains("impure"));
  }

  @Test
  void defersTheClassesThatDependOnADeferredOne() throws IOException {
    String source =
        """
        class Clock { static final long START = System.nanoTime(); }
        class Early { static final long COPY = Clock.START; }
        class Late { static long copy; static { try { copy = Clock.START; } catch (Error e) {} } }
        class Child extends Clock {}
        class Lazy { static long getStart() { return Clock.START; } }
        """;

    assertThat(probeSource(source, List.of(), "Early", "Clock", "Late", "Child", "Lazy"))
        .containsOnlyKeys("sample.Early", "sample.Clock", "sample.Late", "sample.Child");
  }

  @Test
  void acceptsConstantsAndTablesAndVarHandles() throws IOException {
    String source =
        """
        enum Kind { ONE }
        class A {
          static final Object[] VALUES = {
            java.util.regex.Pattern.compile("a+"),
            new EnumMap<>(Map.of(Kind.ONE, "text".getBytes(java.nio.charset.StandardCharsets.UTF_8))),
            java.time.Duration.ofSeconds(1),
            java.lang.invoke.MethodHandles.byteArrayViewVarHandle(long[].class, java.nio.ByteOrder.BIG_ENDIAN)
          };
        }
        """;

    assertThat(probeSource(source, List.of(), "A", "Kind")).isEmpty();
  }

  @Test
  void allowsOnlyTheAuditedOperationsOfTheAuditedClass() throws IOException {
    String source =
        """
        class A { static final Object NAME = System.getProperty("os.name"); }
        class B { static final Object NAME = System.getProperty("os.name"); }
        class C { static final Object HOME = System.getenv("HOME"); }
        """;
    List<String> audit =
        List.of("# A comment", "sample.A", "  java.lang.System.getP*", "sample.C", "  java.io.*");

    assertThat(probeSource(source, audit, "A", "B", "C")).containsOnlyKeys("sample.B", "sample.C");
  }

  private Map<String, String> probeSource(String source, List<String> audit, String... names)
      throws IOException {
    Path file =
        Files.writeString(
            directory.resolve("Sample.java"), "package sample; import java.util.*; " + source);
    assertThat(
            ToolProvider.getSystemJavaCompiler()
                .run(
                    null,
                    null,
                    null,
                    "-proc:none",
                    "-cp",
                    "",
                    "-d",
                    directory.toString(),
                    file.toString()))
        .isZero();
    return InitializerProbe.findRunTimeClasses(
        List.of(directory),
        Stream.of(names).map(name -> "sample." + name).toList(),
        new AuditedOperations(audit));
  }
}
