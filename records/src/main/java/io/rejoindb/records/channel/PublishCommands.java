package io.rejoindb.records.channel;

import io.rejoindb.commands.channel.ChannelMessage;
import io.rejoindb.commands.reply.ReplySizes;
import io.rejoindb.commands.syntax.Arguments;
import io.rejoindb.commands.syntax.CommandException;
import io.rejoindb.config.SlotAssignment;
import io.rejoindb.consensus.model.GroupFormat;
import io.rejoindb.records.handler.CommandHandlers;
import io.rejoindb.records.keyspace.KeyspaceWriter;
import io.rejoindb.resp.Reply;
import io.rejoindb.store.entry.EntryAnnotation;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * {@code PUBLISH} and {@code SPUBLISH}. A message is an annotation of the log entry, so it commits
 * or is rolled back with the other effects of its request.
 */
public final class PublishCommands {
  private PublishCommands() {}

  public static void addHandlers(CommandHandlers handlers) {
    handlers
        .addWrite("publish", PublishCommands::executePublish)
        .addWrite("spublish", PublishCommands::executePublish);
  }

  /** Only the process of the client's connection can count subscribers. */
  private static Reply executePublish(KeyspaceWriter keyspace, Arguments arguments) {
    if (!keyspace.getFormat().isAtLeast(GroupFormat.V6)) {
      throw CommandException.ofRequestLimit(
          "ERR publishing needs group format 6; run 'rejoindb finalize-upgrade' once all replicas are upgraded");
    }
    if (keyspace.getOwnership().assignments().stream().noneMatch(SlotAssignment::isOwned)) {
      throw CommandException.ofRequestLimit(
          "ERR this group owns no slot, so no subscriber reads it; publish at a gateway or at a group with slots");
    }
    ChannelMessage message = ChannelMessage.ofCommand(arguments.commandName(), arguments.words());
    Arguments.checkKeyLength(message.channel());
    if (message.payload().length > ChannelMessage.MAX_PAYLOAD_BYTES) {
      throw CommandException.ofRequestLimit(
          "ERR the message has %d bytes; the limit is %d"
              .formatted(message.payload().length, ChannelMessage.MAX_PAYLOAD_BYTES));
    }
    // The decoded message is larger than its annotation.
    keyspace.countWrittenBytes(2 * ReplySizes.ELEMENT_OVERHEAD_BYTES);
    keyspace.addAnnotation(encodeMessage(message));
    return Reply.integer(0);
  }

  /** The number is twice the channel's length, plus 1 if it is sharded. The payload follows it. */
  private static EntryAnnotation encodeMessage(ChannelMessage message) {
    byte[] channel = message.channel();
    return new EntryAnnotation(
        EntryAnnotation.Kind.MESSAGE,
        2L * channel.length + (message.isSharded() ? 1 : 0),
        ByteBuffer.allocate(channel.length + message.payload().length)
            .put(channel)
            .put(message.payload())
            .array());
  }

  static ChannelMessage decodeMessage(EntryAnnotation annotation) {
    byte[] content = annotation.key();
    int channelLength = (int) (annotation.number() / 2);
    return new ChannelMessage(
        annotation.number() % 2 == 1,
        Arrays.copyOf(content, channelLength),
        Arrays.copyOfRange(content, channelLength, content.length));
  }
}
