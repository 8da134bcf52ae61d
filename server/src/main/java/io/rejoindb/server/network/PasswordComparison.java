package io.rejoindb.server.network;

import io.rejoindb.config.PasswordHashes;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/**
 * Finds out whether this process lacks a password that most data members have as a user's latest.
 * Earlier passwords do not count: a member that has removed one first must remain able to lead.
 * Runs on the event loop.
 */
final class PasswordComparison {
  /** A file that is being distributed reaches the members at slightly different times. */
  private static final int OUTDATED_ROUND_COUNT = 2;

  private final Supplier<PasswordHashes> ownHashes;
  private final Map<Link, List<Integer>> fingerprintsByLink = new HashMap<>();
  private int failedRoundCount;

  PasswordComparison(Supplier<PasswordHashes> ownHashes) {
    this.ownHashes = ownHashes;
  }

  boolean isOutdated() {
    return failedRoundCount >= OUTDATED_ROUND_COUNT;
  }

  void onFingerprints(Link link, List<Integer> fingerprints) {
    fingerprintsByLink.put(link, fingerprints);
  }

  /** Evaluates the fingerprints that have arrived, and sends this process's. */
  void runRound(List<Link> dataLinks) {
    PasswordHashes hashes = ownHashes.get();
    fingerprintsByLink.keySet().retainAll(dataLinks);
    Map<Integer, Integer> peerCounts = new HashMap<>();
    fingerprintsByLink.values().stream()
        .flatMap(List::stream)
        .filter(fingerprint -> !hashes.containsFingerprint(fingerprint))
        .forEach(fingerprint -> peerCounts.merge(fingerprint, 1, Integer::sum));
    int memberCount = dataLinks.size() + 1;
    boolean lacksPassword = peerCounts.values().stream().anyMatch(count -> 2 * count > memberCount);
    failedRoundCount = lacksPassword ? failedRoundCount + 1 : 0;

    Frame frame = new Frame.PasswordFingerprints(List.copyOf(hashes.getLatestFingerprints()));
    dataLinks.forEach(link -> link.sendIfSupported(frame));
  }
}
