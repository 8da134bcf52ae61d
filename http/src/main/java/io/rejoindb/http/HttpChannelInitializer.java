package io.rejoindb.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.rejoindb.platform.concurrent.PooledExecutor;
import io.rejoindb.platform.disk.DescriptorBudget;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/**
 * Sets up accepted connections of the HTTP port. Each serves one request. Requests run on pooled
 * threads, so JSON and class loading never delay the event loop.
 */
public final class HttpChannelInitializer extends ChannelInitializer<Channel> {
  private static final int MAX_CONNECTION_COUNT =
      DescriptorBudget.readCurrent().getHttpConnectionCount();
  private static final int MAX_BODY_BYTES = 16 << 10;
  private static final long CONNECTION_TIMEOUT_SECONDS = 15;

  private final Function<HttpCall, HttpResult> router;
  private final Executor workers = new PooledExecutor("http", MAX_CONNECTION_COUNT);
  private final Semaphore connectionPermits = new Semaphore(MAX_CONNECTION_COUNT);

  /** {@code router} is called on worker threads. */
  public HttpChannelInitializer(Function<HttpCall, HttpResult> router) {
    this.router = router;
  }

  @Override
  protected void initChannel(Channel channel) {
    if (!connectionPermits.tryAcquire()) {
      channel.close();
      return;
    }
    Future<?> timeout =
        channel
            .eventLoop()
            .schedule(() -> channel.close(), CONNECTION_TIMEOUT_SECONDS, TimeUnit.SECONDS);
    channel
        .closeFuture()
        .addListener(_ -> {
          timeout.cancel(false);
          connectionPermits.release();
        });
    channel
        .pipeline()
        .addLast(
            new HttpServerCodec(), new HttpObjectAggregator(MAX_BODY_BYTES), new RequestHandler());
  }

  private final class RequestHandler extends SimpleChannelInboundHandler<FullHttpRequest> {
    private boolean requestReceived;

    @Override
    protected void channelRead0(ChannelHandlerContext context, FullHttpRequest request) {
      if (requestReceived) {
        return;
      }
      requestReceived = true;
      if (request.decoderResult().isFailure()) {
        writeResult(
            context, HttpResult.ofText(HttpResponseStatus.BAD_REQUEST, "malformed HTTP request"));
        return;
      }
      HttpCall call =
          new HttpCall(
              request.method(),
              new QueryStringDecoder(request.uri()),
              request.headers(),
              request.content().toString(UTF_8),
              String.valueOf(context.channel().remoteAddress()));
      workers.execute(() -> writeResult(context, router.apply(call)));
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      context.close();
    }
  }

  private static void writeResult(ChannelHandlerContext context, HttpResult result) {
    FullHttpResponse response =
        new DefaultFullHttpResponse(
            HttpVersion.HTTP_1_1,
            result.status(),
            Unpooled.wrappedBuffer(result.body().getBytes(UTF_8)));
    response
        .headers()
        .set(HttpHeaderNames.CONTENT_TYPE, result.contentType())
        .set(HttpHeaderNames.CONNECTION, HttpHeaderValues.CLOSE)
        .set("x-content-type-options", "nosniff")
        .setInt(HttpHeaderNames.CONTENT_LENGTH, response.content().readableBytes());
    context.writeAndFlush(response).addListener(ChannelFutureListener.CLOSE);
  }
}
