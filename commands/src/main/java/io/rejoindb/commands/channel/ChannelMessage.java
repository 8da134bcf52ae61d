package io.rejoindb.commands.channel;

import io.rejoindb.commands.reply.ReplySizes;

/** A published message. Sharded channels are distinct from the others of the same name. */
public record ChannelMessage(boolean isSharded, byte[] channel, byte[] payload) {
  /** Equals the limit on a string, since libraries publish the values that they store. */
  public static final int MAX_PAYLOAD_BYTES = 8 << 20;

  /** Returns the message of {@code PUBLISH} or {@code SPUBLISH}. */
  public static ChannelMessage ofCommand(String commandName, byte[][] words) {
    return new ChannelMessage(commandName.equals("spublish"), words[1], words[2]);
  }

  /** Returns roughly the heap that it takes. */
  public long getSizeBytes() {
    return 2L * ReplySizes.ELEMENT_OVERHEAD_BYTES + channel.length + payload.length;
  }
}
