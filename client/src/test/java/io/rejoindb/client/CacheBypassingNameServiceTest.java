package io.rejoindb.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class CacheBypassingNameServiceTest {
  private static final Path HOSTS_FILE = Path.of(System.getProperty("jdk.net.hosts.file"));

  @Test
  void followsAnAddressChangeThatTheJvmCacheHides() throws IOException {
    var service = new CacheBypassingNameService(false);
    Files.writeString(HOSTS_FILE, "127.0.0.2 orders.test\n");
    assertThat(service.lookUpName("orders.test", 0).get(0).getHostAddress()).isEqualTo("127.0.0.2");

    Files.writeString(HOSTS_FILE, "127.0.0.3 orders.test Orders.test\n");

    assertThat(service.lookUpName("orders.test", 1).get(0).getHostAddress()).isEqualTo("127.0.0.3");
    assertThat(InetAddress.getAllByName("orders.test")[0].getHostAddress()).isEqualTo("127.0.0.2");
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
    long lookupIntervalMillis = 200;
    Map<Long, Long> expiryMillisBySpelling = new HashMap<>();
    long lastFreshMillis = 0;

    for (long index = 0; index < 1_000; index++) {
      long nowMillis = index * lookupIntervalMillis;
      long spelling =
          CacheBypassingNameService.selectVariant(name, index, nowMillis * 1_000_000)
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
