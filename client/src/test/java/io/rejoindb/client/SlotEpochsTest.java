package io.rejoindb.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rejoindb.resp.Reply;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The client has seen all slots at one group in epoch 5, and has no watermark of the other. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class SlotEpochsTest {
  private static final Command<Long> WRITE = Commands.increment("key", 1);

  private FakeServer seenOwner;
  private FakeServer otherOwner;
  private RejoinClient client;

  @BeforeEach
  void recordEpochsAndRedirect() throws Exception {
    seenOwner = new FakeServer();
    seenOwner.slotEpochs = "0-16383:5";
    otherOwner = new FakeServer();
    otherOwner.groupId = 7;
    otherOwner.slotEpochs = "0-0:6,1-16383:4";
    client = createBuilder(seenOwner).build();
    client.execute(WRITE);
    seenOwner.script.add(Reply.error("OTHERGROUP 7 0 16383 " + otherOwner.getAddress()));
    seenOwner.members = List.of(otherOwner);
  }

  @AfterEach
  void stopServers() throws IOException {
    client.close();
    seenOwner.close();
    otherOwner.close();
  }

  @Test
  void rollbackToAnOwnerWithoutAWatermarkIsDetected() {
    assertCallsAreRefused(client);
  }

  @Test
  void savedWatermarksKeepTheEpochs() {
    try (RejoinClient restarted =
        createBuilder(otherOwner).watermarks(client.getWatermarks()).build()) {
      assertThat(restarted.getWatermarks()).isEqualTo(client.getWatermarks());
      assertCallsAreRefused(restarted);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"0-16383:5", "0-16383:6"})
  void newOwnerIsCheckedOnce(String slotEpochs) {
    otherOwner.slotEpochs = slotEpochs;

    client.execute(WRITE);
    client.execute(WRITE);

    assertThat(listCommandNames()).containsExactly("EXISTS", "EXISTS", "RJ.ONCE", "RJ.ONCE");
  }

  @Test
  void writeIsNotAppliedWhileTheCheckHasNoResult() {
    otherOwner.slotEpochs = "";
    otherOwner.script.add(FakeServer.DISCONNECT);

    assertThatThrownBy(() -> client.execute(WRITE)).isInstanceOf(NotAppliedException.class);
    assertThat(listCommandNames()).containsOnly("EXISTS");
  }

  private void assertCallsAreRefused(RejoinClient caller) {
    for (Command<Long> command : List.of(Commands.getVersion("key"), WRITE)) {
      assertThatThrownBy(() -> caller.execute(command))
          .isInstanceOf(ErrorReplyException.class)
          .hasMessageContaining("ROLLEDBACK");
    }
    assertThat(listCommandNames()).containsOnly("EXISTS");
  }

  private List<String> listCommandNames() {
    return otherOwner.dataRequests.stream().map(request -> request.get(0)).toList();
  }

  private static ClientBuilder createBuilder(FakeServer seed) {
    return RejoinClient.builder()
        .seeds(seed.getAddress())
        .ioThreadCount(1)
        .timeout(Duration.ofSeconds(5));
  }
}
