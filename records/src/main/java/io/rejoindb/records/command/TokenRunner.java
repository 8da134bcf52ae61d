package io.rejoindb.records.command;

import io.rejoindb.commands.syntax.CommandException;
import io.rejoindb.records.keyspace.KeyspaceWriter;
import io.rejoindb.records.keyspace.TokenResult;
import io.rejoindb.records.keyspace.TokenTable;
import io.rejoindb.resp.Reply;
import java.util.List;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/** Runs a write at most once for each token. */
final class TokenRunner {
  private TokenRunner() {}

  /**
   * Returns the stored reply of {@code token}, or else runs {@code write} and stores its reply,
   * also an error. A refusal leaves the token unused, and so does a limit that ends an enclosing
   * transaction.
   *
   * @param slot the slot with which the token moves to another group
   * @param fingerprint a checksum of the arguments of {@code write}
   */
  static Reply runOnce(
      KeyspaceWriter keyspace, byte[] token, int slot, long fingerprint, Supplier<Reply> write) {
    Reply result = findOrStoreResult(keyspace, token, slot, fingerprint, write);
    keyspace.setTokenResult(result);
    return result;
  }

  private static Reply findOrStoreResult(
      KeyspaceWriter keyspace, byte[] token, int slot, long fingerprint, Supplier<Reply> write) {
    TokenTable tokens = keyspace.getTokens();
    List<TokenResult> earlierResults = tokens.findResults(token);
    if (!earlierResults.isEmpty()) {
      TokenResult earlier =
          earlierResults.stream()
              .filter(candidate -> candidate.fingerprint() == fingerprint)
              .findFirst()
              .orElseThrow(() ->
                  new CommandException("TOKENREUSED the token was used with other arguments"));
      return keyspace.loadStoredReply(earlier);
    }
    tokens.checkCapacity();
    UnaryOperator<Reply> storeReply =
        reply -> {
          TokenResult result = TokenResult.of(slot, fingerprint, reply);
          keyspace.countWrittenBytes(result.encodedReply().length);
          tokens.addResult(token, result);
          return reply;
        };
    try {
      return keyspace.runAtomically(() -> storeReply.apply(keyspace.runWithoutStreaming(write)));
    } catch (CommandException failure) {
      if (failure.getKind() == CommandException.Kind.REFUSAL
          || (failure.endsRequest() && keyspace.isInNestedCommand())) {
        throw failure;
      }
      // The read limit must not replace the error after it has been stored.
      return storeReply.apply(keyspace.runCommand(true, failure::toReply));
    }
  }
}
