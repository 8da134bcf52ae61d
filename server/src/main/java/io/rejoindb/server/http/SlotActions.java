package io.rejoindb.server.http;

import io.rejoindb.admin.protocol.AdminAction;
import io.rejoindb.admin.protocol.CatalogCopy;
import io.rejoindb.admin.protocol.Json;
import io.rejoindb.consensus.status.RequestResult;
import io.rejoindb.records.moves.BallotReply;
import io.rejoindb.records.moves.SlotMover;
import io.rejoindb.resp.search.IndexCatalog;
import io.rejoindb.resp.search.SearchException;
import java.util.Base64;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Passes an administrator's slot actions to the leader's {@link SlotMover}, and waits for the
 * result.
 */
final class SlotActions {
  private static final long TIMEOUT_SECONDS = 8;

  /** Exceeds the largest catalog in Base64. */
  private static final int MAX_CATALOG_LENGTH = 16 << 20;

  private @Nullable UUID catalogUploadId;
  private StringBuilder catalogText = new StringBuilder();

  RequestResult runAction(SlotMover mover, AdminAction.SlotAction action) {
    CompletableFuture<RequestResult> result = new CompletableFuture<>();
    switch (action) {
      case AdminAction.MoveSlots move ->
          mover.startMove(move.slots(), move.target(), result::complete);
      case AdminAction.AbortMove abort -> mover.abortMove(abort.moveId(), result::complete);
      case AdminAction.ReadCatalog _ -> mergeCatalog(mover, IndexCatalog.EMPTY, result);
      case AdminAction.MergeCatalog part -> addCatalogPart(mover, part, result);
      case AdminAction.BallotStep step ->
          mover.handleBallotRequest(
              step.toRequest(), reply -> result.complete(convertReply(reply)));
    }
    return result
        .completeOnTimeout(
            RequestResult.reject("the outcome is not known yet; run again"),
            TIMEOUT_SECONDS,
            TimeUnit.SECONDS)
        .join();
  }

  /** A first part replaces any unfinished upload. */
  private synchronized void addCatalogPart(
      SlotMover mover, AdminAction.MergeCatalog part, CompletableFuture<RequestResult> result) {
    if (part.offset() == 0) {
      catalogUploadId = part.uploadId();
      catalogText = new StringBuilder();
    }
    if (!part.uploadId().equals(catalogUploadId)
        || part.offset() != catalogText.length()
        || part.offset() > MAX_CATALOG_LENGTH) {
      result.complete(RequestResult.reject("the part does not continue the upload; run again"));
      return;
    }
    catalogText.append(part.text());
    if (!part.isLast()) {
      result.complete(RequestResult.accept("waiting for the next part"));
      return;
    }
    try {
      mergeCatalog(
          mover, IndexCatalog.decode(Base64.getDecoder().decode(catalogText.toString())), result);
    } catch (IllegalArgumentException | SearchException invalid) {
      result.complete(RequestResult.reject("invalid catalog: " + invalid.getMessage()));
    } finally {
      catalogText = new StringBuilder();
    }
  }

  private static void mergeCatalog(
      SlotMover mover, IndexCatalog catalog, CompletableFuture<RequestResult> result) {
    mover.mergeCatalog(
        catalog,
        merged ->
            result.complete(merged.map(SlotActions::convertCatalog).orElse(SlotMover.NOT_LEADER)));
  }

  private static RequestResult convertCatalog(IndexCatalog catalog) {
    String text = Base64.getEncoder().encodeToString(catalog.encode());
    return RequestResult.accept(
        Json.format(new CatalogCopy(catalog.version(), catalog.changeId(), text)));
  }

  private static RequestResult convertReply(BallotReply reply) {
    return switch (reply) {
      case BallotReply.Reported(var report) -> RequestResult.accept(Json.format(report));
      case BallotReply.Refused(String reason) -> RequestResult.reject(reason);
    };
  }
}
