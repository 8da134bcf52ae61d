package io.rejoindb.records;

import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.consensus.model.DataEntry;
import io.rejoindb.consensus.model.GroupFormat;
import io.rejoindb.records.feed.ChangeDecoder;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Sidekiq adds a dead job and trims the expired ones in one transaction. */
class SortedSetTrimTest {
  private final MemoryGroup group = new MemoryGroup(GroupFormat.LATEST);
  private final LogicalState replayed = new LogicalState();
  private final ChangeDecoder decoder = new ChangeDecoder();

  @ParameterizedTest
  @CsvSource({"2400, 10000", "130, 200000"})
  void trimBeyondTheWriteLimitSucceedsIfLittleRemains(int jobCount, int jobBytes)
      throws IOException {
    addJobs(jobCount, jobBytes);

    assertThat(addJobAndTrim(jobCount - 10)).isEqualTo("[1 " + (jobCount - 10) + "]");

    assertThat(group.call("ZCARD dead")).isEqualTo("11");
    assertThat(group.call("ZRANK dead " + createJob(jobCount - 10, jobBytes))).isEqualTo("0");
    commitAndReplay();
    assertThat(replayed.equals(LogicalState.readFrom(group.openSnapshot()))).isTrue();
  }

  @Test
  @ExpectedToFail(
      value = "Both the removed and the remaining members exceed the limit on written bytes",
      withExceptions = AssertionError.class)
  void trimBeyondTheWriteLimitSucceedsIfMuchRemains() throws IOException {
    addJobs(240, 200_000);

    assertThat(addJobAndTrim(120)).isEqualTo("[1 120]");
  }

  @Test
  void trimBeyondTheWriteLimitKeepsTheNewJob() throws IOException {
    addJobs(240, 200_000);

    assertThat(addJobAndTrim(120)).matches("\\[1 ERR the request writes more than .*]");
    assertThat(group.call("ZCARD dead")).isEqualTo("241");
    commitAndReplay();
    assertThat(replayed.equals(LogicalState.readFrom(group.openSnapshot()))).isTrue();
  }

  @Test
  void trimBeyondTheWriteLimitRollsBackItsScriptAndTransaction() throws IOException {
    addJobs(240, 200_000);

    assertThat(
            group.call(
                "RJ.EXEC dead DO 4 ZADD dead inf new DO 4 EVAL redis.pcall('zremrangebyrank',KEYS[1],0,119) 1 dead"))
        .startsWith("ERR the request writes more than");
    assertThat(group.call("ZCARD dead")).isEqualTo("240");
  }

  private void addJobs(int jobCount, int jobBytes) throws IOException {
    for (int score = 0; score < jobCount; score++) {
      group.call("ZADD dead " + score + " " + createJob(score, jobBytes));
      commitAndReplay();
    }
  }

  private String addJobAndTrim(int expiredCount) {
    return group.call(
        "RJ.EXEC dead DO 4 ZADD dead inf new DO 4 ZREMRANGEBYSCORE dead -inf (" + expiredCount);
  }

  private void commitAndReplay() throws IOException {
    group.commitEntry();
    for (DataEntry entry : List.copyOf(group.log)) {
      decoder.decodeEntry(entry).transactions().forEach(replayed::applyTransaction);
    }
    group.log.clear();
  }

  private static String createJob(int score, int jobBytes) {
    return score + "x".repeat(jobBytes);
  }
}
