package io.rejoindb.server.warmup;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.rejoindb.resp.Reply;
import io.rejoindb.resp.ReplyDecoder;
import io.rejoindb.resp.RespEncoder;
import io.rejoindb.server.frontend.LocalFrontend;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;

/** A blocking connection to a {@link LocalFrontend}. */
final class WarmUpClient implements AutoCloseable {
  private static final Duration REPLY_TIMEOUT = Duration.ofSeconds(30);

  /** Holds at most the replies of one pipeline. */
  private final BlockingQueue<Reply> replies = new LinkedBlockingQueue<>();

  private final Channel channel;

  WarmUpClient(LocalFrontend frontend) {
    ReplyDecoder decoder = new ReplyDecoder();
    channel =
        frontend.connect(
            new SimpleChannelInboundHandler<ByteBuf>() {
              @Override
              protected void channelRead0(ChannelHandlerContext context, ByteBuf in) {
                for (Reply reply; (reply = decoder.decode(in)) != null; ) {
                  replies.add(reply);
                }
              }
            });
  }

  /**
   * Sends {@code commands}, whose words are separated by spaces, and waits for their replies.
   *
   * @throws IOException if a reply is missing, or is an error other than a safe-to-retry refusal
   */
  void executePipeline(List<String> commands) throws IOException, InterruptedException {
    ByteBuf batch = channel.alloc().directBuffer();
    for (String command : commands) {
      String[] words = command.split(" ", -1);
      RespEncoder.writeArrayHeader(batch, words.length);
      for (String word : words) {
        RespEncoder.writeBulk(batch, word.getBytes(US_ASCII));
      }
    }
    channel.writeAndFlush(batch, channel.voidPromise());
    for (String command : commands) {
      Reply reply = replies.poll(REPLY_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS);
      if (reply == null
          || (reply instanceof Reply.SimpleError error && !error.code().equals("NOTAPPLIED"))) {
        throw new IOException("the reply to " + command + " was " + reply);
      }
    }
  }

  @Override
  public void close() {
    channel.close().syncUninterruptibly();
  }
}
