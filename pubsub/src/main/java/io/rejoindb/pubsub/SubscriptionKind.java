package io.rejoindb.pubsub;

/** The three separate sets of subscriptions, with the words of their commands and messages. */
enum SubscriptionKind {
  CHANNEL(""),
  PATTERN("p"),
  SHARD_CHANNEL("s");

  private final String prefix;

  SubscriptionKind(String prefix) {
    this.prefix = prefix;
  }

  /** Returns this kind's form of {@code subscribe}, {@code unsubscribe} or {@code message}. */
  String getWord(String stem) {
    return prefix + stem;
  }
}
