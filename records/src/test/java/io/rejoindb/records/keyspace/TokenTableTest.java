package io.rejoindb.records.keyspace;

import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.consensus.clock.AgreedTime;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.records.store.MemoryRowStore;
import io.rejoindb.records.store.RowOverlay;
import io.rejoindb.resp.Reply;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Map;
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
    keyspace.sealEntry();
    addResult(2);
    keyspace.sealEntry();

    assertThat(tokens.findResults(createToken(1))).isEmpty();
    assertThat(tokens.findResults(createToken(2))).hasSize(1);
    assertThat(tokens.findResults(createToken(3))).hasSize(1);
  }

  @Test
  void keepsATokenWhenTheLeadersClocksJumpAndTheReachedTimeCatchesUp() {
    long nowMillis = 1_800_000_000_000L;
    long dayMillis = Duration.ofDays(1).toMillis();
    keyspace.beginEntry(AgreedTime.ofMillis(nowMillis), 0);
    addResult(1);
    keyspace.sealEntry();

    for (int count = 0; count < 3; count++) {
      keyspace.beginEntry(new AgreedTime(nowMillis - dayMillis, nowMillis), 0);
      keyspace.beginEntry(AgreedTime.ofMillis(nowMillis), dayMillis);
    }

    assertThat(tokens.findResults(createToken(1))).hasSize(1);
  }

  @Test
  void prefersAResultWithASlotToAnImportedResultWithoutOne() {
    addResult(1);
    keyspace.sealEntry();

    importResult(1, TokenResult.of(SlotTag.ABSENT, RESULT.fingerprint(), Reply.NULL));

    assertThat(tokens.findResults(createToken(1)))
        .extracting(TokenResult::decodeReply)
        .containsExactly(Reply.OK, Reply.NULL);
  }

  @Test
  void importsAResultWhoseReplyEqualsThatOfAResultWithoutASlot() {
    addResult(1);
    keyspace.sealEntry();

    importResult(1, TokenResult.of(SlotTag.ABSENT, RESULT.fingerprint(), Reply.NULL));
    importResult(1, TokenResult.of(RESULT.slot(), RESULT.fingerprint(), Reply.NULL));

    assertThat(tokens.findResults(createToken(1)).getFirst().decodeReply()).isEqualTo(Reply.NULL);
  }

  private void importResult(long number, TokenResult result) {
    keyspace.beginRequest(null);
    tokens.importResult(new TokenTable.StoredToken(createToken(number), result));
    keyspace.sealEntry();
  }

  private void addResult(long number) {
    keyspace.beginRequest(null);
    tokens.addResult(createToken(number), RESULT);
  }

  private static byte[] createToken(long number) {
    return ByteBuffer.allocate(25).put((byte) 1).putLong(17, number).array();
  }
}
