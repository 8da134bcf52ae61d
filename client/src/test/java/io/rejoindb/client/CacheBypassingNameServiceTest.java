package io.rejoindb.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class CacheBypassingNameServiceTest {
  private static final Path HOSTS_FILE = Path.of(System.getProperty("jdk.net.hosts.file"));
  private static final long LOOKUP_INTERVAL_MILLIS = 200;

  /** A new client in the same JVM starts again at {@code lookupIndex} 0. */
  @ParameterizedTest
  @CsvSource({"orders.test, 1", "stocks.test, 0"})
  void followsAnAddressChangeThatTheJvmCacheHides(String name, long lookupIndex) throws Exception {
    var service = new CacheBypassingNameService(false);
    String spellings =
        IntStream.range(0, 1 << name.length())
            .mapToObj(variant -> CacheBypassingNameService.varyLetterCase(name, variant))
            .collect(Collectors.joining(" ", " ", "\n"));
    Files.writeString(HOSTS_FILE, "127.0.0.2" + spellings);
    assertThat(service.lookUpName(name, 0)).containsExactly(InetAddress.getByName(name));

    Files.writeString(HOSTS_FILE, "127.0.0.3" + spellings);
    Thread.sleep(LOOKUP_INTERVAL_MILLIS);

    assertThat(service.lookUpName(name, lookupIndex).get(0).getHostAddress())
        .isEqualTo("127.0.0.3");
    assertThat(InetAddress.getByName(name).getHostAddress()).isEqualTo("127.0.0.2");
  }

  @Test
  void shortNameGetsAnUncachedSpellingEverySecond() {
    assertUncachedSpellingEverySecond("redis");
  }

  @Test
  @ExpectedToFail(
      value = "The JVM caches each of the four spellings for 30 s",
      withExceptions = AssertionError.class)
  void twoLetterNameGetsAnUncachedSpellingEverySecond() {
    assertUncachedSpellingEverySecond("db");
  }

  private static void assertUncachedSpellingEverySecond(String name) {
    Map<Long, Long> expiryMillisBySpelling = new HashMap<>();
    long lastFreshMillis = 0;

    for (long index = 0; index < 1_000; index++) {
      long nowMillis = index * LOOKUP_INTERVAL_MILLIS;
      long spelling =
          CacheBypassingNameService.selectVariant(name, nowMillis * 1_000_000)
              % (1L << name.length());
      if (expiryMillisBySpelling.getOrDefault(spelling, 0L) <= nowMillis) {
        expiryMillisBySpelling.put(spelling, nowMillis + 30_000);
        lastFreshMillis = nowMillis;
      }
      assertThat(nowMillis - lastFreshMillis).isLessThanOrEqualTo(1_000);
    }
  }

  @Test
  void firstLookupOfAShortNameSucceedsWithACaseSensitiveResolver() throws IOException {
    Files.writeString(HOSTS_FILE, "127.0.0.2 storage\n");

    assertThat(new CacheBypassingNameService(false).lookUpName("storage", 0)).hasSize(1);
  }

  @Test
  void keepsTheSpellingForAHostsFile() throws IOException {
    Files.writeString(HOSTS_FILE, "127.0.0.2 shipments.test\n");

    assertThat(new CacheBypassingNameService().lookUpName("shipments.test", 1)).hasSize(1);
  }
}
