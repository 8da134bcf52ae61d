package io.rejoindb.gateway.command;

import static io.rejoindb.gateway.ordering.ReplicaCommands.encodeWord;

import io.rejoindb.commands.namespace.Namespace;
import io.rejoindb.commands.spec.CommandSpec;
import io.rejoindb.commands.syntax.Arguments;
import io.rejoindb.gateway.ordering.ClientRequest;
import io.rejoindb.gateway.ordering.SlotCommand;
import io.rejoindb.resp.Reply;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The commands without a key, on one database of a {@link Namespace}. */
final class NamespaceCommands {
  private static final byte[] ANY_KEY = encodeWord("*");

  private NamespaceCommands() {}

  static ClientRequest planCommand(
      Namespace namespace, CommandSpec spec, Arguments arguments, RandomGenerator random) {
    return switch (spec.getName()) {
      case "scan" -> planScan(namespace, arguments);
      case "keys" -> planKeys(namespace, arguments);
      case "dbsize" -> new CountRequest(namespace);
      case "randomkey" -> new RandomKeyRequest(namespace, random);
      case "flushdb" -> new DeleteRequest(namespace, namespace.addPrefix(ANY_KEY));
      case "flushall" -> new DeleteRequest(namespace, namespace.createPatternOfAllDatabases());
      default -> throw RequestPlanner.createUnsupportedError(spec);
    };
  }

  private static ClientRequest planScan(Namespace namespace, Arguments arguments) {
    long cursor = ScanRequest.parseCursor(arguments);
    int slot = namespace.getSlot();
    // The replica takes the last pattern.
    List<byte[]> options = new ArrayList<>();
    options.add(encodeWord("MATCH"));
    options.add(namespace.addPrefix(ANY_KEY));
    options.addAll(arguments.getWordsFrom(2));
    for (int index = 2; index + 1 < arguments.getCount(); index += 2) {
      if (arguments.getKeyword(index).equals("MATCH")) {
        options.set(index + 1, namespace.addPrefix(arguments.getBytes(index + 1)));
      }
    }
    long storedCursor =
        ScanPage.computeSlot(cursor) == slot ? cursor : ScanPage.computeFirstCursor(slot);
    return createRead(
        namespace,
        ScanPage.encodeRequest(storedCursor, options),
        reply -> {
          ScanPage page = ScanPage.parseReply(reply).endAfterSlot(slot);
          return new ScanPage(page.cursor(), namespace.removePrefixes(page.keys())).toReply();
        });
  }

  private static ClientRequest planKeys(Namespace namespace, Arguments arguments) {
    byte[][] words =
        SurveyRequest.encodeOwnedCommand(
            namespace.getSlot(), arguments.getBytes(0), namespace.addPrefix(arguments.getBytes(1)));
    return createRead(
        namespace,
        words,
        reply -> {
          Reply keys = ((Reply.Array) reply).elements().get(1);
          return Reply.array(namespace.removePrefixes(((Reply.Array) keys).elements()));
        });
  }

  private static ClientRequest createRead(
      Namespace namespace, byte[][] words, UnaryOperator<Reply> resultMapper) {
    return new SlotRequest(
        namespace.getSlot(),
        SlotCommand.Kind.UNBATCHED_READ,
        words,
        reply -> reply instanceof Reply.SimpleError ? reply : resultMapper.apply(reply));
  }

  private static final class CountRequest extends NamespaceScan {
    private byte @Nullable [] lastKey;
    private long keyCount;

    CountRequest(Namespace namespace) {
      super(namespace, namespace.addPrefix(ANY_KEY));
    }

    @Override
    public boolean isWrite() {
      return false;
    }

    /** A scan starts over if the key of its cursor is deleted. */
    @Override
    void onPage(List<Reply> keys) {
      for (Reply reply : keys) {
        byte[] key = ((Reply.Bulk) reply).toBytes();
        if (lastKey == null || Arrays.compareUnsigned(key, lastKey) > 0) {
          lastKey = key;
          keyCount++;
        }
      }
      continueScan();
    }

    @Override
    Reply createReply() {
      return Reply.integer(keyCount);
    }
  }

  /** Draws from the first page that has a key. */
  private static final class RandomKeyRequest extends NamespaceScan {
    private final RandomGenerator random;

    RandomKeyRequest(Namespace namespace, RandomGenerator random) {
      super(namespace, namespace.addPrefix(ANY_KEY));
      this.random = random;
    }

    @Override
    public boolean isWrite() {
      return false;
    }

    @Override
    void onPage(List<Reply> keys) {
      if (keys.isEmpty()) {
        continueScan();
      } else {
        complete(namespace.removePrefix(AllSlotsRead.drawKey(keys, random)));
      }
    }

    @Override
    Reply createReply() {
      return Reply.NULL;
    }
  }

  private static final class DeleteRequest extends NamespaceScan {
    DeleteRequest(Namespace namespace, byte[] pattern) {
      super(namespace, pattern);
    }

    @Override
    public boolean isWrite() {
      return true;
    }

    @Override
    void onPage(List<Reply> keys) {
      if (keys.isEmpty()) {
        continueScan();
      } else {
        deleteKeys(keys, this::continueScan);
      }
    }

    /** A {@code DEL} beyond the limit on written bytes has no effect, and is split in halves. */
    private void deleteKeys(List<Reply> keys, Runnable onEnded) {
      byte[][] words =
          Stream.concat(
                  Stream.of(encodeWord("DEL")),
                  keys.stream().map(key -> ((Reply.Bulk) key).toBytes()))
              .toArray(byte[][]::new);
      sendCommand(
          namespace.getSlot(),
          SlotCommand.Kind.UNBATCHED_WRITE,
          words,
          reply -> {
            if (keys.size() > 1
                && reply instanceof Reply.SimpleError error
                && error.code().equals("ERR")) {
              deleteHalves(keys, onEnded);
            } else if (outcome.recordReply(reply, /* isWrite= */ true)) {
              onEnded.run();
            } else {
              continueScan();
            }
          });
    }

    private void deleteHalves(List<Reply> keys, Runnable onEnded) {
      int middle = keys.size() / 2;
      deleteKeys(
          keys.subList(0, middle), () -> deleteKeys(keys.subList(middle, keys.size()), onEnded));
    }

    @Override
    Reply createReply() {
      return Reply.OK;
    }
  }
}
