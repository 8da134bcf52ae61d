package io.rejoindb.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs {@code read-limits.sh} on the files of a machine with eight CPUs. */
class CpuLimitTest {
  @TempDir Path root;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          0::/a/b                 | a/b/cpu.max=max 100000                                   | ''
          0::/a/b                 | a/b/cpu.max=150000 100000                                | 2
          0::/a/b                 | a/b/cpu.max=10000 100000                                 | 1
          0::/a/b                 | a/b/cpu.max=6400000 100000                               | 8
          0::/a/b                 | a/b/cpu.max=400000 100000;a/cpu.max=150000 50000         | 3
          0::/host/id             | cpu.max=400000 100000                                    | 4
          3:cpu,cpuacct:/a;0::/   | cpu/a/cpu.cfs_quota_us=200000;cpu/a/cpu.cfs_period_us=100000 | 2
          3:cpu:/a;2:cpuset:/     | cpu/a/cpu.cfs_quota_us=-1;cpu/a/cpu.cfs_period_us=100000 | ''
          """)
  void roundsUpTheLeastQuota(String cgroups, String limitFiles, String expectedLimit)
      throws IOException {
    writeFile("proc/self/cgroup", cgroups.replace(';', '\n'));
    for (String limitFile : limitFiles.split(";", -1)) {
      String[] nameAndLine = limitFile.split("=", 2);
      writeFile("sys/fs/cgroup/" + nameAndLine[0], nameAndLine[1]);
    }

    Process process =
        new ProcessBuilder(
                "sh",
                "-euc",
                "nproc() { echo 8; }; . \"$0\"; read_cpu_limit \"$1\"; echo $cpu_limit",
                System.getProperty("rejoindb.root") + "/scripts/read-limits.sh",
                root.toString())
            .start();

    assertThat(process.inputReader().readLine()).isEqualTo(expectedLimit);
  }

  private void writeFile(String path, String line) throws IOException {
    Files.createDirectories(root.resolve(path).getParent());
    Files.writeString(root.resolve(path), line + "\n");
  }
}
