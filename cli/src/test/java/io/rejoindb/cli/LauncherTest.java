package io.rejoindb.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the real scripts in a checkout whose Maven, JDK and native build are stubs. */
class LauncherTest {
  private static final Path ROOT = Path.of(System.getProperty("rejoindb.root"));
  private static final String MAVEN_STUB =
      """
      echo built >> "$BUILD_LOG"
      echo "Maven output"
      ! grep -q broken cli/src/main/* || exit 1
      mkdir -p cli/target/lib
      touch cli/target/lib/rocksdbjni-1.jar cli/target/lib/netty-transport-native-epoll-1.jar
      cat cli/src/main/* > cli/target/rejoindb-cli-1.jar
      """;
  private static final String JAVA_STUB =
      """
      printf '%s\\n' "pid=$$" "LC_ALL=${LC_ALL:-}" "$@"
      for argument; do
        case $argument in
          -Drejoindb.aotCache=*) cache=${argument#*=} ;;
          create-aot-cache) sleep 0.05; mkdir -p "${cache%/*}"; touch "$cache" ;;
          wait) exec sleep 600 ;;
        esac
      done
      """;
  private static final String NATIVE_BUILD_STUB =
      """
      echo compiled >> "$BUILD_LOG"
      [ -z "$NO_COMPILER" ] || { echo "gcc is missing" > "$1/lib/server-failure"; exit 1; }
      mkdir "$1/lib/server"
      cat > "$1/lib/server/rejoindb-server" <<'END'
      #!/bin/sh
      [ -z "$REJOINDB_NATIVE_PROBE" ] || exit ${OLD_CPU:-0}
      printf '%s\\n' native "pid=$$" "$@"
      END
      chmod +x "$1/lib/server/rejoindb-server"
      """;

  private final Map<String, String> environment = new HashMap<>(Map.of("REJOINDB_RUNTIME", "jvm"));

  @TempDir Path directory;
  private Path checkout;

  @BeforeEach
  void createCheckout() throws IOException {
    checkout = directory.resolve("check out");
    for (String script :
        List.of(
            "rejoindb",
            "scripts/find-jdk.sh",
            "scripts/read-limits.sh",
            "scripts/size-memory.sh",
            "scripts/select-runtime.sh",
            "scripts/select-image.sh",
            "scripts/build-image.sh",
            "scripts/jvm/common.options")) {
      Files.createDirectories(checkout.resolve(script).getParent());
      Files.copy(
          ROOT.resolve(script), checkout.resolve(script), StandardCopyOption.COPY_ATTRIBUTES);
    }
    for (String file :
        List.of(
            "pom.xml",
            "cli/pom.xml",
            ".mvn/jvm.config",
            "cli/src/main/A",
            "cli/src/main/B",
            "native/pom.xml",
            "native/src/main/C")) {
      writeFile(checkout.resolve(file), file);
    }
    writeScript(checkout.resolve("mvnw"), MAVEN_STUB);
    writeScript(checkout.resolve("scripts/build-native.sh"), NATIVE_BUILD_STUB);
    writeFile(directory.resolve("jdk/release"), "JAVA_VERSION=\"25.0.1\"\n");
    writeScript(directory.resolve("jdk/bin/java"), JAVA_STUB);
    writeScript(
        directory.resolve("jdk/bin/jar"), "mkdir -p META-INF/native; touch META-INF/native/a.so");
  }

  @Test
  void buildsOnceForConcurrentStartsAndExecutesTheJvmWithItsArguments() throws Exception {
    List<Process> processes = new ArrayList<>();
    for (int index = 0; index < 8; index++) {
      processes.add(start("replica", "two words", "*"));
    }

    for (Process process : processes) {
      assertThat(readOutput(process))
          .startsWith("pid=" + process.pid())
          .endsWith("replica", "two words", "*")
          .anyMatch(argument -> argument.startsWith("-XX:AOTCache="))
          .doesNotContain("Maven output");
    }
    assertThat(countBuilds()).isEqualTo(1);
  }

  @Test
  void rebuildsAfterAnEditWithAnOldDateAndAfterADeletion() throws Exception {
    Path firstImage = buildImage();
    Files.setLastModifiedTime(
        writeFile(checkout.resolve("cli/src/main/A"), "edited"), FileTime.fromMillis(0));
    Path secondImage = buildImage();
    Files.delete(checkout.resolve("cli/src/main/B"));

    assertThat(List.of(firstImage, secondImage, buildImage())).doesNotHaveDuplicates();
    assertThat(firstImage).doesNotExist();
  }

  @Test
  void keepsTheImageOfARunningProcess() throws Exception {
    Path firstImage = buildImage();
    Process running = start("wait");
    try {
      assertThat(running.inputReader().readLine()).startsWith("pid=");
      writeFile(checkout.resolve("cli/src/main/A"), "edited");

      assertThat(buildImage()).isNotEqualTo(firstImage);
      assertThat(firstImage.resolve("lib/rejoindb-cli-1.jar")).exists();
    } finally {
      running.destroy();
    }
  }

  @Test
  void neverRunsOldCodeAfterAFailedBuild() throws Exception {
    buildImage();
    writeFile(checkout.resolve("cli/src/main/A"), "broken");

    for (int attempt = 0; attempt < 2; attempt++) {
      Process process = start("status");
      assertThat(readOutput(process)).isEmpty();
      assertThat(process.waitFor()).isNotZero();
    }
  }

  @Test
  void ignoresTheAotCacheOnceAJarIsReplaced() throws Exception {
    writeFile(buildImage().resolve("lib/rejoindb-cli-1.jar"), "patched");

    assertThat(readOutput(start("replica")))
        .contains("replica")
        .noneMatch(argument -> argument.startsWith("-XX:AOTCache="));
  }

  @Test
  void usesTheAotCacheIfAllFilesHaveOneModificationTime() throws Exception {
    try (Stream<Path> files = Files.walk(buildImage())) {
      for (Path file : files.toList()) {
        Files.setLastModifiedTime(file, FileTime.fromMillis(0));
      }
    }

    assertThat(readOutput(start("replica")))
        .anyMatch(argument -> argument.startsWith("-XX:AOTCache="));
  }

  @Test
  void decodesTheArgumentsOfARestoreAsUtf8WithoutALocale() throws Exception {
    assertThat(readOutput(start("restore-records"))).contains("LC_ALL=C.UTF-8");
  }

  @ParameterizedTest
  @ValueSource(strings = {"native", "auto", " Native\r"})
  void compilesOnceAndExecutesOnlyTheServersNatively(String setting) throws Exception {
    environment.put("REJOINDB_RUNTIME", setting);
    environment.put("REJOINDB_JAVA_OPTIONS", "-Xmx300m -Drejoindb.name=*");

    for (String command : List.of("replica", "witness", "gateway")) {
      Process process = start(command, "two words");
      assertThat(readOutput(process))
          .startsWith("native", "pid=" + process.pid())
          .endsWith("-Xmx300m", "-Drejoindb.name=*", command, "two words");
    }
    assertThat(readOutput(start("--version")))
        .contains("io.rejoindb.cli.Main", "-Drejoindb.serverRuntime=native");
    assertThat(Files.readAllLines(directory.resolve("builds")))
        .containsExactly("built", "compiled");
  }

  @ParameterizedTest
  @CsvSource({
    "NO_COMPILER, true, gcc is missing",
    "OLD_CPU, 1, x86-64-v3",
    "REJOINDB_JAVA_OPTIONS, -Xlog:gc, -Xlog:gc",
    "REJOINDB_JAVA_OPTIONS, -Dio.netty.noUnsafe=true, -Dio.netty.noUnsafe",
    "REJOINDB_JAVA_OPTIONS, -Djdk.tls.namedGroups=secp256r1, -Djdk.tls.namedGroups",
    "REJOINDB_JAVA_OPTIONS, -Djava.security.properties=file, -Djava.security.properties",
    "JAVA_TOOL_OPTIONS, -Djdk.tls.namedGroups=secp256r1, -Djdk.tls.namedGroups"
  })
  void fallsBackToTheJvmWithOneLine(String variable, String value, String reason) throws Exception {
    environment.putAll(Map.of("REJOINDB_RUNTIME", "auto", variable, value));
    buildImage();

    Process process = start("replica");

    assertThat(readOutput(process)).endsWith("io.rejoindb.cli.Main", "replica");
    assertThat(process.errorReader().readAllLines()).singleElement().asString().contains(reason);
    assertThat(countBuilds()).isEqualTo(2);
  }

  @ParameterizedTest
  @CsvSource({"native, gcc is missing", "graal, 'expected native, jvm or auto'"})
  void refusesARuntimeThatItCannotProvide(String setting, String reason) throws Exception {
    environment.putAll(Map.of("REJOINDB_RUNTIME", setting, "NO_COMPILER", "true"));

    Process process = start("replica");

    assertThat(readOutput(process)).isEmpty();
    assertThat(process.errorReader().readAllLines().getLast()).contains(reason);
    assertThat(process.waitFor()).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(strings = {"-Djdk.tls.namedGroups", "-Djava.security.properties", "@file"})
  void refusesToRunNativelyWithAPropertyThatWouldBeIgnored(String option) throws Exception {
    environment.putAll(Map.of("REJOINDB_RUNTIME", "native", "REJOINDB_JAVA_OPTIONS", option));

    Process process = start("replica");

    assertThat(readOutput(process)).isEmpty();
    assertThat(process.errorReader().readAllLines().getLast()).contains(option);
    assertThat(process.waitFor()).isEqualTo(2);
  }

  private Path buildImage() throws Exception {
    assertThat(readOutput(start("status"))).contains("status");
    return checkout.resolve(".build/current").toRealPath();
  }

  private Process start(String... arguments) throws IOException {
    ProcessBuilder builder = new ProcessBuilder(checkout.resolve("rejoindb").toString());
    builder.command().addAll(List.of(arguments));
    builder.environment().put("JAVA_HOME", directory.resolve("jdk").toString());
    builder.environment().put("BUILD_LOG", directory.resolve("builds").toString());
    builder.environment().remove("REJOINDB_CACHE_DIRECTORY");
    builder.environment().put("LC_ALL", "C");
    builder.environment().putAll(environment);
    return builder.start();
  }

  private int countBuilds() throws IOException {
    return Files.readAllLines(directory.resolve("builds")).size();
  }

  private static List<String> readOutput(Process process) throws IOException {
    return process.inputReader().readAllLines();
  }

  private static Path writeFile(Path file, String text) throws IOException {
    Files.createDirectories(file.getParent());
    return Files.writeString(file, text);
  }

  private static void writeScript(Path file, String text) throws IOException {
    Files.setPosixFilePermissions(
        writeFile(file, "#!/bin/sh\n" + text), PosixFilePermissions.fromString("rwx------"));
  }
}
