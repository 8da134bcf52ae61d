package io.rejoindb.records.routing;

import io.rejoindb.resp.Reply;
import io.rejoindb.resp.RespVersion;
import org.jspecify.annotations.Nullable;

/**
 * The answer to the oldest unanswered {@link ForwardedRequest} of a stream.
 *
 * @param reply null if the request was not applied, and its client is to be redirected
 */
public record ForwardedReply(int streamId, RespVersion version, @Nullable Reply reply) {}
