package io.rejoindb.dns;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.net.UnknownHostException;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class HostResolverTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);
  private static final List<InetAddress> ADDRESSES = List.of(InetAddress.getLoopbackAddress());

  private enum Fault {
    NONE,
    FAILURE,
    HANG
  }

  private final Queue<String> lookups = new ConcurrentLinkedQueue<>();
  private final Semaphore hangingLookups = new Semaphore(0);
  private final CompletableFuture<Boolean> testEnd = new CompletableFuture<>();
  private final HostResolver resolver = new HostResolver(this::lookUpName, Duration.ZERO);
  private volatile Fault fault = Fault.NONE;

  @AfterEach
  void closeResolver() {
    resolver.close();
    testEnd.complete(true);
  }

  @Test
  void hangingNameTakesOneThreadAndYieldsItsLastAddresses() throws InterruptedException {
    assertResolves("faulty");
    fault = Fault.HANG;

    for (int index = 0; index < 2 * HostResolver.MAX_THREAD_COUNT; index++) {
      assertResolves("faulty");
    }

    assertResolves("healthy");
    assertHangingCount(1);
  }

  @Test
  void failingNameIsLookedUpOnceAndYieldsItsLastAddressesOnlyOnRequest() {
    assertResolves("faulty");
    fault = Fault.FAILURE;

    assertFails("faulty");
    assertThat(lookups).containsExactly("faulty/0", "faulty/1");
    assertResolves("faulty");
  }

  @Test
  void limitsTheThreads() throws InterruptedException {
    fault = Fault.HANG;
    for (int index = 0; index < 2 * HostResolver.MAX_THREAD_COUNT; index++) {
      resolver.resolveHost("faulty-" + index);
    }

    assertHangingCount(HostResolver.MAX_THREAD_COUNT);
  }

  @Test
  void anyNumberOfNamesThatFailedBeforeLeaveThreadsForTheOthers() throws InterruptedException {
    fault = Fault.FAILURE;
    for (int index = 0; index < HostResolver.MAX_THREAD_COUNT; index++) {
      assertFails("faulty-" + index);
    }
    fault = Fault.HANG;
    for (int index = 0; index < HostResolver.MAX_THREAD_COUNT; index++) {
      resolver.resolveHost("faulty-" + index);
    }

    assertResolves("healthy");
    assertHangingCount(HostResolver.MAX_RETRY_THREAD_COUNT);
  }

  @Test
  void evictsTheLeastRecentlyUsedName() {
    assertResolves("unused");
    assertResolves("used");
    for (int index = 0; index < HostResolver.MAX_NAME_COUNT; index++) {
      assertResolves(index == 100 ? "used" : "other-" + index);
    }
    lookups.clear();

    assertResolves("used");
    assertResolves("unused");

    assertThat(lookups).containsExactly("used/2", "unused/0");
  }

  private List<InetAddress> lookUpName(String name, long lookupIndex) throws UnknownHostException {
    lookups.add(name + "/" + lookupIndex);
    if (name.startsWith("faulty") && fault == Fault.FAILURE) {
      throw new UnknownHostException(name);
    }
    if (name.startsWith("faulty") && fault == Fault.HANG) {
      hangingLookups.release();
      testEnd.join();
    }
    return ADDRESSES;
  }

  private void assertResolves(String name) {
    assertThat(resolver.resolveHost(name)).succeedsWithin(TIMEOUT).isEqualTo(ADDRESSES);
  }

  private void assertFails(String name) {
    assertThat(resolver.resolveHostWithoutFallback(name))
        .failsWithin(TIMEOUT)
        .withThrowableThat()
        .withCauseInstanceOf(UnknownHostException.class);
  }

  private void assertHangingCount(int expectedCount) throws InterruptedException {
    assertThat(hangingLookups.tryAcquire(expectedCount, TIMEOUT.toSeconds(), TimeUnit.SECONDS))
        .isTrue();
    assertThat(hangingLookups.tryAcquire(50, TimeUnit.MILLISECONDS)).isFalse();
  }
}
