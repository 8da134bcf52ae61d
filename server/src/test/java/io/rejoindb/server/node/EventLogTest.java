package io.rejoindb.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.MemberName;
import java.io.PrintStream;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class EventLogTest {
  private static final MemberName SELF = new MemberName("t-3-0");

  @Test
  void writesOneLinePerEvent() throws InterruptedException {
    List<String> lines = new CopyOnWriteArrayList<>();
    EventLog log = new EventLog(SELF, lines::add);

    log.logEvent(new GroupId(3), LifecycleEvent.VOLUME_REFUSED, "file a\nevent=PROVEN");
    log.close(Duration.ofSeconds(30));

    assertThat(lines)
        .singleElement()
        .asString()
        .matches("[-0-9]{10}T[:0-9]{8}\\.[0-9]{3}Z event=.*")
        .endsWith(" event=VOLUME_REFUSED group=3 member=t-3-0 file a event=PROVEN");
  }

  @Test
  void itsLineStreamNeverWaitsForTheOutput() throws InterruptedException {
    CompletableFuture<Void> outputUnblocked = new CompletableFuture<>();
    List<String> lines = new CopyOnWriteArrayList<>();
    EventLog log =
        new EventLog(
            SELF,
            line -> {
              outputUnblocked.join();
              lines.add(line);
            });
    PrintStream stream = log.createLineStream();

    stream.print("staged ");
    stream.println("5 bytes");
    stream.println("installed");
    outputUnblocked.complete(null);
    log.close(Duration.ofSeconds(30));

    assertThat(lines).containsExactly("staged 5 bytes", "installed");
  }

  @Test
  void keepsTheLastEventsAndNeverWaitsForTheOutput() {
    CompletableFuture<Void> outputUnblocked = new CompletableFuture<>();
    EventLog log = new EventLog(SELF, _ -> outputUnblocked.join());

    for (int number = 1; number <= 10_000; number++) {
      log.logEvent(null, LifecycleEvent.PEER_REJECTED, Integer.toString(number));
    }
    outputUnblocked.complete(null);

    assertThat(log.getRecentEvents()).hasSize(EventLog.MAX_RECENT_EVENT_COUNT);
    assertThat(log.getRecentEvents().getLast().detail()).isEqualTo("10000");
  }
}
