package io.rejoindb.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.rejoindb.resp.CommandTraits;
import io.rejoindb.resp.HashSlots;
import io.rejoindb.resp.Reply;
import java.time.Duration;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * An immutable, reusable description of one request, whose result has type {@code T}. Byte arrays
 * are not copied, so the caller must not modify them afterwards.
 */
public final class Command<T> {
  /** What the client may do after an attempt whose outcome is unknown. */
  enum Kind {
    READ,
    EXACTLY_ONCE_WRITE,
    /** An {@code RJ.ONCE} of the caller, which is repeated as it is. */
    ENCLOSED_WRITE,
    /** {@code RJ.FLUSH}, whose last argument is its token. */
    FLUSH,
    AT_MOST_ONCE_WRITE
  }

  /**
   * A slot that is given, and not computed from the command's key.
   *
   * @param needsOwnerCheck whether the command has no key, so that any group would execute it
   */
  private record Target(int slot, boolean needsOwnerCheck) {}

  private static final int LARGE_REQUEST_BYTES = 64 << 10;

  /** {@code RJ.ONCE}, a key and the token. */
  private static final int ONCE_WORD_COUNT = 3;

  final byte[][] arguments;
  final Kind kind;
  final Function<Reply, T> decoder;
  final byte @Nullable [] token;
  final @Nullable Duration timeout;
  private final boolean hasLargeReply;
  private final @Nullable Target target;

  private Command(
      byte[][] arguments,
      Kind kind,
      Function<Reply, T> decoder,
      byte @Nullable [] token,
      @Nullable Duration timeout,
      boolean hasLargeReply,
      @Nullable Target target) {
    if (arguments.length < (kind == Kind.READ ? 1 : 2)) {
      throw new IllegalArgumentException("arguments must start with a command name and a key");
    }
    this.arguments = arguments;
    this.kind = kind;
    this.decoder = decoder;
    this.token = token;
    this.timeout = timeout;
    this.hasLargeReply = hasLargeReply;
    this.target = target;
  }

  /**
   * Returns any read command. {@code arguments} starts with the command name. All calls share
   * connections, so the client refuses one that changes a connection, such as {@code MULTI}. A
   * script is sent as {@code EVAL_RO} or {@code EVALSHA_RO}, and so fails if it writes.
   *
   * @throws IllegalArgumentException for a write
   */
  public static Command<Reply> read(byte[]... arguments) {
    Command<Reply> command = create(Kind.READ, Function.identity(), arguments);
    if (CommandTraits.isWrite(arguments) || CommandTraits.isWritingTransaction(arguments)) {
      throw new IllegalArgumentException(command + " is a write; use Command.write");
    }
    if (CommandTraits.isWritingScript(arguments[0])) {
      byte[][] readOnlyArguments = arguments.clone();
      readOnlyArguments[0] = Arguments.encode(command + "_RO");
      return create(Kind.READ, Function.identity(), readOnlyArguments);
    }
    return command;
  }

  /**
   * Returns any write command. {@code arguments} starts with the command name. A script that fails
   * has no effect, and gets {@code TXNABORT}.
   */
  public static Command<Reply> write(byte[]... arguments) {
    return create(Kind.EXACTLY_ONCE_WRITE, Function.identity(), arguments);
  }

  static <T> Command<T> create(Kind kind, Function<Reply, T> decoder, byte[]... arguments) {
    return new Command<>(arguments, kind, decoder, null, null, false, null);
  }

  /** Returns the command of {@link RoutingEngine#submit}. */
  static Command<Reply> createRouted(byte[][] arguments, int slot, boolean isWrite) {
    Target target = new Target(Objects.checkIndex(slot, HashSlots.SLOT_COUNT), false);
    return new Command<>(
        arguments,
        isWrite ? selectWriteKind(arguments) : Kind.READ,
        Function.identity(),
        null,
        null,
        false,
        target);
  }

  private static Kind selectWriteKind(byte[][] arguments) {
    if (hasName(arguments, "RJ.ONCE")) {
      return Kind.ENCLOSED_WRITE;
    }
    return hasName(arguments, "RJ.FLUSH") ? Kind.FLUSH : Kind.EXACTLY_ONCE_WRITE;
  }

  /** Returns a copy with its own timeout, which covers all attempts. */
  public Command<T> withTimeout(Duration timeout) {
    Duration checkedTimeout = ClientSettings.checkTimeout(timeout);
    return new Command<>(arguments, kind, decoder, token, checkedTimeout, hasLargeReply, target);
  }

  /**
   * Returns a copy of this write with the caller's idempotency token, so that it is applied once
   * even if several calls or processes send it within the server's token window.
   */
  public Command<T> withToken(byte[] token) {
    checkIsWrite();
    return new Command<>(
        arguments, Kind.EXACTLY_ONCE_WRITE, decoder, token, timeout, hasLargeReply, target);
  }

  /** Like {@link #withToken(byte[])}, with the UTF-8 encoding of {@code token}. */
  public Command<T> withToken(String token) {
    return withToken(token.getBytes(UTF_8));
  }

  /**
   * Returns a copy of this write that is sent without {@code RJ.ONCE}. It is never repeated after
   * an attempt whose outcome is unknown.
   */
  public Command<T> withoutToken() {
    checkIsWrite();
    return new Command<>(
        arguments, Kind.AT_MOST_ONCE_WRITE, decoder, null, timeout, hasLargeReply, target);
  }

  /** Returns a copy that uses an I/O thread for large messages, where it delays no small ones. */
  public Command<T> withLargeReply() {
    return new Command<>(arguments, kind, decoder, token, timeout, true, target);
  }

  /**
   * Returns a copy of a read without a key, such as {@code SCAN}, for the owner of {@code slot}.
   */
  public Command<T> withSlot(int slot) {
    if (kind != Kind.READ) {
      throw new IllegalStateException("a slot applies only to reads, but " + this + " is a write");
    }
    return new Command<>(
        arguments,
        kind,
        decoder,
        token,
        timeout,
        hasLargeReply,
        new Target(Objects.checkIndex(slot, HashSlots.SLOT_COUNT), true));
  }

  /** Returns a copy whose result is the reply itself. */
  Command<Reply> withoutDecoder() {
    return new Command<>(
        arguments, kind, Function.identity(), token, timeout, hasLargeReply, target);
  }

  /** Returns a copy that has only the name, and so cannot be sent. */
  Command<T> withoutArguments() {
    byte[][] name = {arguments[0], new byte[0]};
    return new Command<>(name, kind, decoder, null, null, hasLargeReply, target);
  }

  boolean needsOwnerCheck() {
    return target != null && target.needsOwnerCheck;
  }

  /** Returns the key by which the command is routed. */
  byte[] getKey() {
    if (target != null) {
      return SlotKeys.getKey(target.slot);
    }
    if (arguments.length < 2 || CommandTraits.spansGroup(arguments)) {
      throw new IllegalArgumentException(this + " has no key, and needs withSlot");
    }
    byte[] key = CommandTraits.findFirstKey(arguments);
    // Any group can run a script without keys. A message goes to the owner of its channel's slot.
    return key != null ? key : SlotKeys.getKey(HashSlots.computeSlot(arguments[1]));
  }

  /**
   * Returns this command with its script, if it has one, enclosed in {@code RJ.TXN}. Otherwise the
   * script would keep the writes before its error, which the client reports as not applied.
   */
  Command<T> encloseScript() {
    int nameIndex = hasName(arguments, "RJ.ONCE") ? ONCE_WORD_COUNT : 0;
    if (nameIndex >= arguments.length || !CommandTraits.isWritingScript(arguments[nameIndex])) {
      return this;
    }
    Arguments enclosed =
        new Arguments()
            .addAll(Arrays.copyOf(arguments, nameIndex))
            .add("RJ.TXN")
            .add(getKey())
            .add("DO")
            .add(arguments.length - nameIndex)
            .addAll(Arrays.copyOfRange(arguments, nameIndex, arguments.length));
    return new Command<>(
        enclosed.toArray(),
        kind,
        reply -> decoder.apply(Replies.toList(Replies.toList(reply).get(1)).get(0)),
        token,
        timeout,
        hasLargeReply,
        target);
  }

  private static boolean hasName(byte[][] arguments, String name) {
    return arguments[0].length == name.length()
        && (arguments[0][0] & ~0x20) == name.charAt(0)
        && new String(arguments[0], UTF_8).equalsIgnoreCase(name);
  }

  /** Returns whether the request or its expected reply is large. */
  boolean isLarge() {
    return hasLargeReply || computeRequestBytes() >= LARGE_REQUEST_BYTES;
  }

  long computeRequestBytes() {
    long requestBytes = 0;
    for (byte[] argument : arguments) {
      requestBytes += argument.length;
    }
    return requestBytes;
  }

  int computeSlot() {
    return target != null ? target.slot : HashSlots.computeSlot(getKey());
  }

  private void checkIsWrite() {
    if (kind == Kind.READ) {
      throw new IllegalStateException("a token applies only to writes, but " + this + " is a read");
    }
  }

  /** Returns the command name. Keys and values are omitted, as they may be confidential. */
  @Override
  public String toString() {
    return new String(arguments[0], UTF_8);
  }
}
