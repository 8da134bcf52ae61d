package io.rejoindb.platform.disk;

import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.platform.disk.HugeCodePages.Mapping;
import java.util.List;
import org.junit.jupiter.api.Test;

class HugeCodePagesTest {
  @Test
  void selectsOnlyLargeConstantMappingsOfFiles() {
    List<String> lines =
        List.of(
            "00200000-00600000 r-xp 00200000 fe:00 54     /opt/a b/rejoindb-server",
            "00600000-00800000 r--p 00600000 fe:00 54     /opt/a b/rejoindb-server",
            "00800000-00c00000 rw-p 00800000 fe:00 54     /opt/a b/rejoindb-server",
            "00c00000-00d00000 r-xp 00000000 fe:00 55     /lib/libc.so.6",
            "01000000-09000000 r--s 00000000 fe:00 56     /jdk/lib/modules",
            "10000000-20000000 r--p 00000000 00:00 0",
            "ffffffffff600000-ffffffffff601000 r-xp 00000000 00:00 0     [vsyscall]");

    assertThat(HugeCodePages.selectMappings(lines))
        .containsExactly(new Mapping(2 << 20, 4 << 20), new Mapping(6 << 20, 2 << 20));
  }
}
