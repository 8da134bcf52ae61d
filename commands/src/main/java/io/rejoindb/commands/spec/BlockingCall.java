package io.rejoindb.commands.spec;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.rejoindb.commands.syntax.Arguments;
import io.rejoindb.commands.syntax.CommandException;
import io.rejoindb.resp.Doubles;
import io.rejoindb.resp.Reply;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A call of a command that can block. Its handler never does: the connection repeats it whenever
 * {@code RJ.WAIT} reports that it may succeed. See docs/blocking.md.
 *
 * @param timeoutMillis 0 for no timeout, and -1 for a stream read without {@code BLOCK}
 */
@SuppressWarnings("ArrayRecordComponent") // Records of this type are never compared.
public record BlockingCall(CommandSpec spec, byte[][] words, long timeoutMillis) {
  /** The kind of the push message that asks a router to repeat an {@code RJ.WAIT}. */
  public static final String WAKE_MESSAGE = "wake";

  // The first field of the reply to RJ.WAIT.
  public static final Reply NOT_READY = Reply.integer(0);
  public static final Reply READY = Reply.integer(1);

  /** The command has an element, but would first take one that is due to an earlier waiter. */
  public static final Reply DEFERRED = Reply.integer(2);

  private static final double MAX_TIMEOUT_MILLIS = 9e18;
  private static final int WAIT_WORD_COUNT = 3;

  /**
   * Throws a {@link CommandException} for a malformed timeout. {@code spec} has validated {@code
   * words}.
   */
  public static BlockingCall parse(CommandSpec spec, byte[][] words) {
    Arguments arguments = new Arguments(spec.getName(), words);
    return new BlockingCall(
        spec,
        words,
        spec.hasMovableKeys()
            ? StreamReadSyntax.parse(arguments).timeoutMillis()
            : parseTimeout(arguments));
  }

  /** Returns the call in {@code RJ.WAIT key id [command argument...]}, or null if it has none. */
  public static @Nullable BlockingCall parseWait(byte[][] waitWords) {
    if (waitWords.length == WAIT_WORD_COUNT) {
      return null;
    }
    byte[][] words = Arrays.copyOfRange(waitWords, WAIT_WORD_COUNT, waitWords.length);
    CommandSpec spec = CommandSpecs.find(words[0]);
    if (spec == null || !spec.hasFlag(CommandFlag.BLOCKING)) {
      throw new CommandException("ERR 'rj.wait' takes only a blocking command");
    }
    spec.checkWords(words);
    Arguments waitArguments = new Arguments(CommandSpecs.WAIT.getName(), waitWords);
    spec.listKeys(words).forEach(key -> TransactionSyntax.checkSlot(waitArguments, key));
    return parse(spec, words);
  }

  /** Returns the timeout of a command on lists or sorted sets, which is given in seconds. */
  public static long parseTimeout(Arguments arguments) {
    double seconds =
        Doubles.parseDouble(
            arguments.getText(
                arguments.commandName().endsWith("mpop") ? 1 : arguments.getCount() - 1));
    if (Double.isNaN(seconds)) {
      throw new CommandException("ERR timeout is not a float or out of range");
    }
    if (seconds < 0 || seconds * 1000 > MAX_TIMEOUT_MILLIS) {
      throw new CommandException(
          seconds < 0 ? "ERR timeout is negative" : "ERR timeout is out of range");
    }
    return (long) Math.ceil(seconds * 1000);
  }

  /** Returns the {@code RJ.WAIT} of the waiter {@code id}, or the one that removes the waiter. */
  public byte[][] encodeWait(byte[] id, boolean removesWaiter) {
    byte[][] waitWords = new byte[WAIT_WORD_COUNT + (removesWaiter ? 0 : words.length)][];
    waitWords[0] = CommandSpecs.WAIT.getName().getBytes(ISO_8859_1);
    waitWords[1] = listAwaitedKeys().getFirst();
    waitWords[2] = id;
    System.arraycopy(words, 0, waitWords, WAIT_WORD_COUNT, waitWords.length - WAIT_WORD_COUNT);
    return waitWords;
  }

  public Arguments getArguments() {
    return new Arguments(spec.getName(), words);
  }

  /** Returns the keys from which the command takes elements. */
  public List<byte[]> listAwaitedKeys() {
    List<byte[]> keys = spec.listKeys(words);
    return spec.getName().equals("blmove") || spec.getName().equals("brpoplpush")
        ? keys.subList(0, 1)
        : keys;
  }

  /**
   * Returns a name that all calls share which compete for the elements of a key, or null if this
   * call takes nothing from others.
   */
  public @Nullable String findQueueName() {
    if (!spec.isWrite()) {
      return null;
    }
    return spec.hasMovableKeys()
        ? ":" + new String(words[StreamReadSyntax.parse(getArguments()).groupIndex()], ISO_8859_1)
        : spec.getGroup();
  }

  /**
   * Returns whether this is an {@code XREAD} with the id {@code $}, whose meaning must be fixed
   * first.
   */
  public boolean hasRelativeIds() {
    return !spec.isWrite()
        && getArguments()
            .getWordsFrom(StreamReadSyntax.parse(getArguments()).getIdIndex(0))
            .stream()
            .anyMatch(id -> id.length == 1 && id[0] == '$');
  }

  /** Returns the words of this call with only the awaited keys at {@code keyIndexes}. */
  public byte[][] selectKeys(List<Integer> keyIndexes) {
    int keyCount = listAwaitedKeys().size();
    int firstKeyIndex =
        spec.hasMovableKeys()
            ? StreamReadSyntax.parse(getArguments()).firstKeyIndex()
            : spec.getKeyPositions().first();
    List<byte[]> selected = new ArrayList<>(List.of(words).subList(0, firstKeyIndex));
    if (!spec.hasMovableKeys() && spec.getKeyPositions().countIndex() > 0) {
      selected.set(firstKeyIndex - 1, Integer.toString(keyIndexes.size()).getBytes(ISO_8859_1));
    }
    // The ids of streams are a second list.
    int endIndex = spec.hasMovableKeys() ? words.length : firstKeyIndex + keyCount;
    for (int listIndex = firstKeyIndex; listIndex < endIndex; listIndex += keyCount) {
      for (int keyIndex : keyIndexes) {
        selected.add(words[listIndex + keyIndex]);
      }
    }
    selected.addAll(List.of(words).subList(endIndex, words.length));
    return selected.toArray(byte[][]::new);
  }

  /** Returns this call with {@code lastWords} in place of as many of its last words. */
  public BlockingCall replaceLastWords(List<byte[]> lastWords) {
    byte[][] replaced = words.clone();
    for (int index = 0; index < lastWords.size(); index++) {
      replaced[words.length - lastWords.size() + index] = lastWords.get(index);
    }
    return new BlockingCall(spec, replaced, timeoutMillis);
  }
}
