package io.rejoindb.commands.script;

import static io.rejoindb.commands.syntax.Arguments.startsWith;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.Objects.requireNonNull;

import io.rejoindb.commands.spec.ScriptSyntax;
import io.rejoindb.commands.spec.TransactionSyntax;
import io.rejoindb.commands.syntax.Arguments;
import io.rejoindb.commands.syntax.CommandException;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * The sources of the scripts that one process has seen, by their digests. It replaces each {@code
 * EVALSHA} by an {@code EVAL} on arrival, so that a request carries its script to whichever leader
 * or group executes it. Thread-safe.
 */
public final class ScriptSources {
  private static final int ENTRY_OVERHEAD_BYTES = 256;
  private static final int DIGEST_LENGTH = 40;
  private static final byte[] EVAL = "EVAL".getBytes(US_ASCII);
  private static final byte[] EVAL_RO = "EVAL_RO".getBytes(US_ASCII);

  /**
   * Stands for an unknown script, so that the error follows any redirection, and fails no MULTI.
   */
  private static final byte[] MISSING_SOURCE =
      ("return redis.error_reply('" + ScriptSyntax.NO_SCRIPT_MESSAGE + "')").getBytes(US_ASCII);

  private final long maxBytes;

  // Both are in the order of use. Scripts that only EVAL has sent are evicted first.
  private final SequencedMap<String, byte[]> loadedSources = new LinkedHashMap<>(16, 0.75f, true);
  private final SequencedMap<String, byte[]> evaluatedSources =
      new LinkedHashMap<>(16, 0.75f, true);
  private long sizeBytes;

  public ScriptSources(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  /**
   * Returns the digest of {@code source}, or throws a {@link CommandException} if it is invalid.
   */
  public String loadScript(byte[] source) {
    var _ = Script.compile(source);
    String digest = Script.computeDigest(source);
    addSource(digest, source, true);
    return digest;
  }

  public synchronized byte @Nullable [] findSource(byte[] digest) {
    String name =
        digest.length == DIGEST_LENGTH ? new String(digest, US_ASCII).toLowerCase(Locale.ROOT) : "";
    byte[] source = loadedSources.get(name);
    return source != null ? source : evaluatedSources.get(name);
  }

  public synchronized int getCount() {
    return loadedSources.size() + evaluatedSources.size();
  }

  public synchronized void clear() {
    loadedSources.clear();
    evaluatedSources.clear();
    sizeBytes = 0;
  }

  /**
   * Keeps the sources in the command {@code words}, and replaces its digests by sources. That
   * includes the commands in {@code RJ.ONCE} and {@code RJ.TXN}, where an unknown digest stays.
   */
  public void resolveScripts(byte[][] words) {
    if (startsWith(words[0], "eval")) {
      resolveCommand(words, 0, words.length, MISSING_SOURCE);
    } else if (startsWith(words[0], "rj.")) {
      resolveNestedCommands(words, 0);
    }
  }

  /** Returns whether {@link #resolveScripts} has put {@code word} in place of an unknown digest. */
  public static boolean isMissingSource(byte[] word) {
    return Arrays.equals(word, MISSING_SOURCE);
  }

  private void resolveNestedCommands(byte[][] words, int startIndex) {
    if (hasName(words, startIndex, "rj.once")) {
      int nestedIndex = startIndex + TransactionSyntax.TOKEN_INDEX + 1;
      resolveCommand(words, nestedIndex, words.length, null);
      if (hasName(words, nestedIndex, "rj.txn")) {
        resolveNestedCommands(words, nestedIndex);
      }
    } else if (hasName(words, startIndex, "rj.txn") && ScriptSyntax.mayHaveScript(words)) {
      TransactionSyntax.visitStepRanges(
          new Arguments("rj.txn", Arrays.copyOfRange(words, startIndex, words.length)),
          (stepStart, stepEnd) ->
              resolveCommand(words, startIndex + stepStart, startIndex + stepEnd, null));
    }
  }

  private void resolveCommand(
      byte[][] words, int startIndex, int endIndex, byte @Nullable [] missingSource) {
    if (endIndex - startIndex < 3 || !startsWith(words[startIndex], "eval")) {
      return;
    }
    byte[] script = words[startIndex + 1];
    boolean isReadOnly = hasName(words, startIndex, "evalsha_ro");
    if (isReadOnly || hasName(words, startIndex, "evalsha")) {
      byte[] source = findSource(script);
      source = source != null ? source : missingSource;
      if (source != null) {
        words[startIndex] = isReadOnly ? EVAL_RO : EVAL;
        words[startIndex + 1] = source;
      }
    } else if (script.length <= Script.MAX_SOURCE_BYTES
        && (hasName(words, startIndex, "eval") || hasName(words, startIndex, "eval_ro"))) {
      addSource(Script.computeDigest(script), script, false);
    }
  }

  private synchronized void addSource(String digest, byte[] source, boolean isLoaded) {
    boolean wasLoaded = loadedSources.remove(digest) != null;
    boolean isNew = !wasLoaded && evaluatedSources.remove(digest) == null;
    sizeBytes += isNew ? ENTRY_OVERHEAD_BYTES + source.length : 0;
    // The new source stays in any case, since its client is about to use the digest.
    while (sizeBytes > maxBytes && getCount() > 0) {
      var evicted =
          (evaluatedSources.isEmpty() ? loadedSources : evaluatedSources).pollFirstEntry();
      sizeBytes -= ENTRY_OVERHEAD_BYTES + requireNonNull(evicted).getValue().length;
    }
    (isLoaded || wasLoaded ? loadedSources : evaluatedSources).put(digest, source);
  }

  private static boolean hasName(byte[][] words, int index, String name) {
    return index < words.length
        && words[index].length == name.length()
        && startsWith(words[index], name);
  }
}
