package io.rejoindb.consensus.model;

import static io.rejoindb.consensus.Fixtures.createMembership;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class QuorumTest {
  @ParameterizedTest
  @CsvSource({
    "ABC,'','',2",
    "ABCDE,'','',3",
    "ABC,D,E,3",
    "ABCDEFG,'','',4",
    "ABCDEW,'','',4",
    "ABCDE,W,'',4",
    "ABCDE,'',W,3"
  })
  void sizeDependsOnSeatsAndNotOnVoters(
      String voters, String learners, String absent, int expectedSize) {
    assertThat(Quorum.getSize(createMembership(voters, learners, absent))).isEqualTo(expectedSize);
  }

  @Test
  void learnersDoNotCount() {
    assertThat(
            Quorum.isReached(
                createMembership("ABC", "DE", ""), seat -> "ADE".contains(seat.name().value())))
        .isFalse();
  }

  @Test
  void witnessCompletesAQuorumButNotADataMajority() {
    Membership membership = createMembership("ABCDEW", "", "");
    Map<String, Long> indexes = Map.of("A", 9L, "B", 8L, "C", 7L, "D", 2L, "E", 1L, "W", 20L);
    assertThat(Quorum.findAgreedValue(membership, seat -> indexes.get(seat.name().value())))
        .isEqualTo(7);
    assertThat(Quorum.findDataMajorityValue(membership, seat -> indexes.get(seat.name().value())))
        .isEqualTo(7);
    assertThat(
            Quorum.findAgreedValue(
                membership, seat -> seat.isWitness() ? 0 : indexes.get(seat.name().value())))
        .isEqualTo(2);
  }
}
