package io.rejoindb.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs {@code size-memory.sh} on the files of a machine with 64 GiB. */
class MemorySettingTest {
  @TempDir Path root;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          0::/                   | memory.max                     | 2147483648          | 2048 512
          0::/a/b                | a/b/memory.max                 | 34359738368         | 32768 3072
          0::/a/b                | a/b/memory.max                 | max                 | 4096 1024
          0::/a/b                | a/memory.max                   | 2147483648          | 2048 512
          0::/a/b                | a/memory.max                   | 34359738368         | 4096 1024
          0::/init.scope         | memory.max                     | 1073741824          | 1024 256
          4:memory:/a/b;0::/     | memory/a/memory.limit_in_bytes | 1073741824          | 1024 256
          0::/                   | memory.max                     | 268435456           | 512 256
          4:memory:/a;0::/       | memory/a/memory.limit_in_bytes | 1073741824          | 1024 256
          4:memory:/host/id;0::/ | memory/memory.limit_in_bytes   | 1073741824          | 1024 256
          4:memory:/             | memory/memory.limit_in_bytes   | 9223372036854771712 | 4096 1024
          """)
  void derivesTheDefaultFromTheLimitsOfItsCgroups(
      String cgroups, String limitFile, String limit, String expectedMemoryAndHeapMib)
      throws IOException {
    writeFile("proc/self/cgroup", cgroups.replace(';', '\n'));
    for (String cgroup : List.of("a/b", "memory/a/b", "init.scope")) {
      Files.createDirectories(root.resolve("sys/fs/cgroup/" + cgroup));
    }
    writeFile("sys/fs/cgroup/" + limitFile, limit);

    assertThat(startScript("").inputReader().readLine()).isEqualTo(expectedMemoryAndHeapMib);
  }

  @ParameterizedTest
  @ValueSource(strings = {"8GiB", "8192MiB", " 8 gib\r"})
  void settingOverridesAHigherLimit(String setting) throws IOException {
    writeFile("proc/self/cgroup", "0::/");
    writeFile("sys/fs/cgroup/memory.max", "34359738368");

    assertThat(startScript(setting).inputReader().readLine()).isEqualTo("8192 2048");
  }

  @Test
  void limitCapsTheSetting() throws IOException {
    writeFile("proc/self/cgroup", "0::/");
    writeFile("sys/fs/cgroup/memory.max", "1073741824");

    Process process = startScript("8GiB");

    assertThat(process.inputReader().readLine()).isEqualTo("1024 256");
    assertThat(process.errorReader().readLine()).contains("8192MiB", "1024MiB");
  }

  @ParameterizedTest
  @ValueSource(strings = {"2048", "2GB", "1.5GiB", "GiB", "511MiB", "99999999999999999999GiB"})
  void refusesAnInvalidSetting(String setting) throws Exception {
    Process process = startScript(setting);

    assertThat(process.errorReader().readLine()).contains("REJOINDB_MEMORY", "512MiB", setting);
    assertThat(process.waitFor()).isEqualTo(2);
  }

  @ParameterizedTest
  @CsvSource({
    "2GiB, [madvise] never, true",
    "2GiB, madvise [never], false",
    "512MiB, [madvise] never, false",
    "'', [madvise] never, false"
  })
  void usesHugePagesOnlyInMemoryThatIsAssignedToTheProcess(
      String setting, String modes, boolean isExpected) throws IOException {
    writeFile("sys/kernel/mm/transparent_hugepage/enabled", "always " + modes);

    String options = startScript(setting).inputReader().readAllLines().getLast();

    assertThat(options.contains("-XX:+UseTransparentHugePages")).isEqualTo(isExpected);
  }

  private Process startScript(String setting) throws IOException {
    writeFile("proc/meminfo", "MemTotal:       67108864 kB");
    var builder =
        new ProcessBuilder(
            "sh",
            "-euc",
            ". \"$0/read-limits.sh\"; . \"$0/size-memory.sh\"; size_memory \"$1\";"
                + " echo $memory_mib $heap_mib; echo $memory_options",
            System.getProperty("rejoindb.root") + "/scripts",
            root.toString());
    builder.environment().put("REJOINDB_MEMORY", setting);
    return builder.start();
  }

  private void writeFile(String path, String line) throws IOException {
    Files.createDirectories(root.resolve(path).getParent());
    Files.writeString(root.resolve(path), line + "\n");
  }
}
