package io.rejoindb.server.standby;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.rejoindb.config.AccessRole;
import io.rejoindb.consensus.model.GenerationId;
import io.rejoindb.consensus.model.HistoryId;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.consensus.model.Term;
import io.rejoindb.records.keyspace.EntryMark;
import io.rejoindb.records.request.ClientWatermark;
import io.rejoindb.records.request.Request;
import io.rejoindb.records.routing.ForwardedReply;
import io.rejoindb.records.routing.ForwardedRequest;
import io.rejoindb.resp.Reply;
import io.rejoindb.resp.RespEncoder;
import io.rejoindb.resp.RespVersion;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class ForwardingCodecTest {
  @Test
  void preservesARequest() {
    ClientWatermark watermark =
        new ClientWatermark(
            new HistoryId(new UUID(3, 4)), 5, new LogIndex(6), new EntryMark(-7, 8));
    ForwardedRequest request =
        new ForwardedRequest(
            new GenerationId(new UUID(1, 2)),
            new Term(7),
            8,
            new ForwardedRequest.ClientAttributes(AccessRole.APPLICATION, watermark, true),
            RespVersion.RESP3,
            Request.NO_SLOT,
            List.of(new byte[][] {{'a'}, {}}, new byte[][] {{'\r', '\n'}}));
    ByteBuf frame = ForwardingCodec.encodeRequest(request, Unpooled.buffer());

    assertThatThrownBy(
            () -> ForwardingCodec.decodeRequest(frame.slice(0, frame.readableBytes() - 1)))
        .hasMessage("the frame ends within a command");
    assertThat(ForwardingCodec.decodeRequest(frame)).usingRecursiveComparison().isEqualTo(request);
  }

  @ParameterizedTest
  @EnumSource
  void preservesTheBytesThatTheClientGets(RespVersion version) {
    List<Reply> pair = List.of(Reply.bulk("field"), Reply.integer(1));
    Reply reply =
        Reply.array(
            Reply.OK,
            Reply.NULL,
            Reply.NULL_ARRAY,
            Reply.error("ERR x"),
            Reply.map(pair),
            new Reply.Pairs(pair));
    ByteBuf frame =
        ForwardingCodec.encodeReply(new ForwardedReply(1, version, reply), Unpooled.buffer());

    assertThat(RespEncoder.encodeToBytes(ForwardingCodec.decodeReply(frame).reply(), version))
        .isEqualTo(RespEncoder.encodeToBytes(reply, version));
  }

  @Test
  void preservesADeclinedRequest() {
    ForwardedReply declined = new ForwardedReply(1, RespVersion.RESP2, null);

    assertThat(
            ForwardingCodec.decodeReply(ForwardingCodec.encodeReply(declined, Unpooled.buffer())))
        .isEqualTo(declined);
  }
}
