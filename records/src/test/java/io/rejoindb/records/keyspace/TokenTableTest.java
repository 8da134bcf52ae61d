package io.rejoindb.records.keyspace;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;

import io.rejoindb.config.ClusterDimensions;
import io.rejoindb.config.GroupSettings;
import io.rejoindb.config.SlotRange;
import io.rejoindb.consensus.model.AgreedTime;
import io.rejoindb.consensus.model.History;
import io.rejoindb.consensus.model.HistoryId;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.records.row.SlotTag;
import io.rejoindb.resp.HashSlots;
import io.rejoindb.resp.Reply;
import io.rejoindb.store.memory.MemoryRowStore;
import io.rejoindb.store.overlay.RowOverlay;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class TokenTableTest {
  private static final TokenResult RESULT = TokenResult.of(0, 7, Reply.OK);

  private final KeyspaceWriter keyspace =
      new KeyspaceWriter(
          new RowOverlay(new MemoryRowStore(Map.of(), LogIndex.ZERO, () -> false).getLatestRows()),
          TokenPolicy.DEFAULT,
          new OwnershipCache());
  private final TokenTable tokens = keyspace.getTokens();

  @Test
  void keepsARunThatWasScheduledInThePreviousGeneration() {
    // A rollback leaves the entry empty, so it is not sealed.
    addResult(1);
    keyspace.rollBackRequest();
    tokens.advanceTime(TokenPolicy.DEFAULT.window().toMillis());

    addResult(3);
    keyspace.getEntries().sealEntry();
    addResult(2);
    keyspace.getEntries().sealEntry();

    assertThat(tokens.findResults(createToken(1))).isEmpty();
    assertThat(tokens.findResults(createToken(2))).hasSize(1);
    assertThat(tokens.findResults(createToken(3))).hasSize(1);
  }

  @Test
  void keepsATokenWhenTheLeadersClocksJumpAndTheReachedTimeCatchesUp() {
    long nowMillis = 1_800_000_000_000L;
    long dayMillis = Duration.ofDays(1).toMillis();
    keyspace.getEntries().beginEntry(AgreedTime.ofMillis(nowMillis), 0);
    addResult(1);
    keyspace.getEntries().sealEntry();

    for (int count = 0; count < 3; count++) {
      keyspace.getEntries().beginEntry(new AgreedTime(nowMillis - dayMillis, nowMillis), 0);
      keyspace.getEntries().beginEntry(AgreedTime.ofMillis(nowMillis), dayMillis);
    }

    assertThat(tokens.findResults(createToken(1))).hasSize(1);
  }

  @Test
  void prefersAResultWithASlotToAnImportedResultWithoutOne() {
    addResult(1);
    keyspace.getEntries().sealEntry();

    importResult(1, TokenResult.of(SlotTag.ABSENT, RESULT.fingerprint(), Reply.NULL));

    assertThat(tokens.findResults(createToken(1)))
        .extracting(TokenResult::decodeReply)
        .containsExactly(Reply.OK, Reply.NULL);
  }

  @Test
  void importsAResultWhoseReplyEqualsThatOfAResultWithoutASlot() {
    addResult(1);
    keyspace.getEntries().sealEntry();

    importResult(1, TokenResult.of(SlotTag.ABSENT, RESULT.fingerprint(), Reply.NULL));
    importResult(1, TokenResult.of(RESULT.slot(), RESULT.fingerprint(), Reply.NULL));

    assertThat(tokens.findResults(createToken(1)).getFirst().decodeReply()).isEqualTo(Reply.NULL);
  }

  @Test
  void keepsAGenerationThatThePreviousReleaseRetainedForOneMoreWindow() {
    addResult(1);
    keyspace.getEntries().sealEntry();
    keyspace.getMetadata().tokenGeneration = 5;
    keyspace.overlay.putRow(RetainedGenerations.KEY, new byte[3 * Long.BYTES]);
    keyspace.getEntries().sealEntry();

    KeyspaceWriter next = startServerSession();
    assertThat(next.getTokens().findResults(createToken(1))).hasSize(1);
    next.getEntries().beginEntry(AgreedTime.ofMillis(1), 0);
    KeyspaceWriter fork = next.getForks().openFork(new BitSet(), 1, false).openWriter(next.overlay);
    assertThat(fork.getTokens().findResults(createToken(1))).hasSize(1);

    next.getTokens().advanceTime(TokenPolicy.DEFAULT.window().toMillis());
    assertThat(next.getTokens().findResults(createToken(1))).isEmpty();
    assertThat(RetainedGenerations.read(next.overlay)).isEqualTo(RetainedGenerations.NONE);
  }

  @Test
  void keepsATokenForTenMinutesDespiteAShorterReplicatedWindow() {
    KeyspaceWriter writer = startServerSession();
    writer.getTokens().applySettings(createSettings(Duration.ofSeconds(10)));
    writer.getTokens().addResult(createToken(1), RESULT);
    writer.getEntries().sealEntry();

    for (int second = 0; second < 600; second++) {
      writer.getTokens().advanceTime(1000);
    }

    assertThat(writer.getTokens().findResults(createToken(1))).hasSize(1);
  }

  @Test
  void importedResultsLeaveRoomForNewTokens() {
    TokenPolicy policy = new TokenPolicy(TokenPolicy.DEFAULT.window(), 1_000);
    KeyspaceWriter target = new KeyspaceWriter(keyspace.overlay, policy, new OwnershipCache());
    for (int number = 0; number < 100; number++) {
      target.beginRequest(null);
      target.getTokens().importResult(new TokenTable.StoredToken(createToken(number), RESULT));
      target.getEntries().sealEntry();
    }

    assertThatNoException().isThrownBy(target.getTokens()::checkCapacity);
  }

  @Test
  void forgottenRepliesLeaveRoomForNewTokensAndALaterLeaderKnowsTheirTokens() {
    TokenPolicy policy = new TokenPolicy(TokenPolicy.DEFAULT.window(), 20_000);
    KeyspaceWriter writer = new KeyspaceWriter(keyspace.overlay, policy, new OwnershipCache());
    TokenResult large = TokenResult.of(0, 7, Reply.bulk("x".repeat(10_000)));
    for (int number = 0; number < 100; number++) {
      writer.beginRequest(null);
      writer.getTokens().checkCapacity();
      writer.getTokens().addResult(createToken(number), large);
      writer.getTokens().forgetReply(createToken(number - 1), _ -> true);
      writer.getEntries().sealEntry();
    }

    TokenTable later = startServerSession().getTokens();
    assertThat(later.findResults(createToken(98)).getFirst().decodeReply())
        .isInstanceOf(Reply.SimpleError.class);
    assertThat(later.findResults(createToken(99)).getFirst().encodedReply())
        .isEqualTo(large.encodedReply());
  }

  private KeyspaceWriter startServerSession() {
    return new KeyspaceWriter(
        keyspace.overlay,
        History.createInitial(new HistoryId(new UUID(0, 0))),
        TokenPolicy.createForServer(Duration.ofSeconds(10)));
  }

  private static GroupSettings createSettings(Duration window) {
    return new GroupSettings(
        new ClusterDimensions(1, 3, 0),
        List.of(new SlotRange(0, HashSlots.SLOT_COUNT - 1)),
        window.toMillis());
  }

  private void importResult(long number, TokenResult result) {
    keyspace.beginRequest(null);
    tokens.importResult(new TokenTable.StoredToken(createToken(number), result));
    keyspace.getEntries().sealEntry();
  }

  private void addResult(long number) {
    keyspace.beginRequest(null);
    tokens.addResult(createToken(number), RESULT);
  }

  private static byte[] createToken(long number) {
    return ByteBuffer.allocate(25).put((byte) 1).putLong(17, number).array();
  }
}
