package io.rejoindb.pubsub;

import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.commands.channel.LoggedClaim;
import io.rejoindb.commands.channel.MessageStart;
import io.rejoindb.resp.Reply;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Slot 0 is followed since epoch 5. Another group, which has committed index 100, is to be read.
 */
class FollowedSlotsTest {
  private static final BitSet FIRST_SLOT = BitSet.valueOf(new long[] {1});

  private final FollowedSlots followed = new FollowedSlots();

  /** Each claim is {@code slot:epoch:index}. */
  @ParameterizedTest(name = "{0}")
  @CsvSource(
      textBlock =
          """
          it has other slots, 1:9:-1, false, 100
          it had the slot before it was followed, 0:4:-1 0:5:20, false, 100
          it has acquired the slot, 0:5:-1 0:6:70 0:6:100, true, 70
          it has had the slot unnoticed, 1:0:-1 0:6:70 0:7:80, true, 70
          it has restarted since the acquisition, 0:6:-1 0:7:80, true, -1
          """)
  void groupIsReadFromItsFirstLaterClaim(
      String description, String claims, boolean isClaimed, long expectedIndex) {
    followed.addSlots(FIRST_SLOT, createStart(FIRST_SLOT, "0:5:10"));

    MessageStart start = createStart(new BitSet(), claims);

    assertThat(followed.findStartIndex(start)).as(description).isEqualTo(expectedIndex);
    assertThat(followed.areClaimed(FIRST_SLOT, start)).isEqualTo(isClaimed);
  }

  @Test
  void leaderWithoutClaimsIsReadOnlyIfItHasGotNoFollowedSlot() {
    followed.addSlots(FIRST_SLOT, createStart(FIRST_SLOT, "0:5:10"));
    MessageStart unrelated = removeClaims(createStart(new BitSet(), "1:0:10"));

    assertThat(followed.findStartIndex(unrelated)).isEqualTo(100);
    assertThat(followed.canProveStart(unrelated)).isFalse();
    assertThat(followed.areClaimed(FIRST_SLOT, unrelated)).isFalse();
    assertThat(followed.findStartIndex(removeClaims(createStart(FIRST_SLOT, "0:6:10"))))
        .isEqualTo(-1);
  }

  private static MessageStart createStart(BitSet servedSlots, String claimList) {
    List<LoggedClaim> claims =
        Stream.of(claimList.split(" ", -1))
            .map(claim -> Stream.of(claim.split(":", -1)).mapToInt(Integer::parseInt).toArray())
            .map(numbers -> new LoggedClaim(numbers[0], numbers[0], numbers[1], numbers[2]))
            .toList();
    MessageStart.Claims groupClaims =
        new MessageStart.Claims(servedSlots.isEmpty() ? List.of() : claims, claims);
    return MessageStart.parseReply(
        new MessageStart(1, "history", servedSlots, 100, 90, groupClaims).toReply());
  }

  /** Returns the reply of release 0.3.0. */
  private static MessageStart removeClaims(MessageStart start) {
    return MessageStart.parseReply(
        Reply.array(((Reply.Array) start.toReply()).elements().subList(0, 5)));
  }
}
