package io.rejoindb.transport;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.util.AttributeKey;
import io.rejoindb.consensus.codec.PeerProtocol;
import io.rejoindb.consensus.model.MemberName;
import java.io.IOException;
import java.security.MessageDigest;
import java.util.SequencedMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Mutual challenge-response authentication by the cluster secret, in four frames: the initiator's
 * {@link Hello}, the acceptor's, the initiator's proof, the acceptor's. A proof is an HMAC of both
 * hellos. The acceptor proves last, so that it signs nothing for an unauthenticated client.
 *
 * <p>The handler removes itself on success, and closes the channel on failure.
 */
final class Handshake extends SimpleChannelInboundHandler<ByteBuf> {
  static final AttributeKey<Result> RESULT = AttributeKey.valueOf(Handshake.class, "result");

  /** The cluster secret with which the other end proved itself. */
  static final AttributeKey<String> REMOTE_SECRET = AttributeKey.valueOf(Handshake.class, "secret");

  /** What the handshake proved. Both ends have the same random {@code connectionId}. */
  record Result(Purpose purpose, ProcessInfo remote, UUID connectionId, PeerProtocol protocol) {}

  /** What an initiator asks for. */
  record Request(Purpose purpose, MemberName recipient) {}

  private record Greeting(Hello hello, byte[] frame) {}

  private final Credentials credentials;
  private final TransportSecurity security;
  private final @Nullable Request request;
  private final CompletableFuture<Result> completion = new CompletableFuture<>();
  private @Nullable Greeting sent;
  private @Nullable Greeting received;

  /** Creates the initiator's side, or the acceptor's if {@code request} is null. */
  Handshake(Credentials credentials, TransportSecurity security, @Nullable Request request) {
    this.credentials = credentials;
    this.security = security;
    this.request = request;
  }

  /** Returns a future that completes on the event loop, before the next frame is decoded. */
  CompletableFuture<Result> getCompletion() {
    return completion;
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    if (request != null) {
      sendHello(context, request.purpose(), request.recipient());
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    completion.completeExceptionally(new IOException("connection closed during the handshake"));
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    completion.completeExceptionally(cause);
    context.close();
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, ByteBuf frame) throws IOException {
    if (completion.isDone()) {
      return;
    }
    if (frame.readableBytes() == 1) {
      Rejection rejection = WireFields.readEnum(frame, Rejection.values());
      exceptionCaught(context, new HandshakeException(rejection));
      return;
    }
    try {
      if (received == null) {
        handleHello(context, frame);
      } else {
        handleProof(context, frame, requireNonNull(sent), received);
      }
    } catch (HandshakeException rejected) {
      send(context, new byte[] {(byte) rejected.getRejection().ordinal()});
      exceptionCaught(context, rejected);
    }
  }

  private void handleHello(ChannelHandlerContext context, ByteBuf frame) throws IOException {
    byte[] bytes = ByteBufUtil.getBytes(frame);
    Hello hello = Hello.decode(frame);
    checkHello(hello);
    received = new Greeting(hello, bytes);
    if (sent == null) {
      sendHello(context, hello.purpose(), hello.sender().name());
    } else {
      send(context, computeProofs(context, true, sent, received).firstEntry().getValue());
    }
  }

  private void checkHello(Hello hello) throws HandshakeException {
    ProcessInfo self = credentials.getSelf();
    if (!hello.clusterId().equals(credentials.getClusterId())) {
      throw new HandshakeException(Rejection.OTHER_CLUSTER);
    }
    if (!hello.recipient().equals(self.name())
        || (request != null && !request.recipient().equals(hello.sender().name()))) {
      throw new HandshakeException(Rejection.OTHER_MEMBER);
    }
    if (hello.sender().instanceId().equals(self.instanceId())) {
      throw new HandshakeException(Rejection.SAME_PROCESS);
    }
    if (request != null && request.purpose() != hello.purpose()) {
      throw new HandshakeException(Rejection.MALFORMED_FRAME);
    }
  }

  private void handleProof(
      ChannelHandlerContext context, ByteBuf proof, Greeting local, Greeting remote)
      throws IOException {
    boolean initiator = request != null;
    byte[] actualProof = ByteBufUtil.getBytes(proof);
    String remoteSecret =
        computeProofs(context, !initiator, remote, local).entrySet().stream()
            .filter(expected -> MessageDigest.isEqual(expected.getValue(), actualProof))
            .findFirst()
            .orElseThrow(() -> new HandshakeException(Rejection.INVALID_PROOF))
            .getKey();
    if (!remote.hello().dimensions().equals(credentials.getDimensions())) {
      throw new HandshakeException(Rejection.OTHER_LAYOUT);
    }
    if (!remote.hello().purpose().isUsedByTools()
        && security.isPeerCertificateMissing(context.channel())) {
      throw new HandshakeException(Rejection.MISSING_CERTIFICATE);
    }
    if (!initiator) {
      send(context, computeProofs(context, false, local, remote).firstEntry().getValue());
    }
    UUID connectionId = (initiator ? local : remote).hello().nonce();
    Result result =
        new Result(
            remote.hello().purpose(),
            remote.hello().sender(),
            connectionId,
            remote.hello().maxProtocol());
    context.channel().attr(RESULT).set(result);
    context.channel().attr(REMOTE_SECRET).set(remoteSecret);
    context
        .pipeline()
        .get(FrameDecoder.class)
        .setMaxFrameLength(result.purpose().getMaxFrameLength());
    context.pipeline().remove(this);
    completion.complete(result);
  }

  private SequencedMap<String, byte[]> computeProofs(
      ChannelHandlerContext context, boolean senderInitiated, Greeting sender, Greeting receiver)
      throws IOException {
    byte[] channelBinding = security.getChannelBinding(context.channel());
    return credentials.computeProofs(
        senderInitiated, sender.frame(), receiver.frame(), channelBinding);
  }

  private void sendHello(ChannelHandlerContext context, Purpose purpose, MemberName recipient) {
    Hello hello =
        new Hello(
            purpose,
            credentials.getClusterId(),
            credentials.getSelf(),
            recipient,
            credentials.drawNonce(),
            PeerProtocol.LATEST,
            credentials.getDimensions());
    ByteBuf frame = Unpooled.buffer();
    hello.encode(frame);
    sent = new Greeting(hello, ByteBufUtil.getBytes(frame));
    context.writeAndFlush(frame);
  }

  private static void send(ChannelHandlerContext context, byte[] frame) {
    context.writeAndFlush(Unpooled.wrappedBuffer(frame));
  }
}
