package io.rejoindb.gateway.command;

import io.rejoindb.client.CatalogCache;
import io.rejoindb.client.SearchRouter;
import io.rejoindb.client.SearchTransport;
import io.rejoindb.commands.reply.ReplySizes;
import io.rejoindb.commands.spec.CommandSpec;
import io.rejoindb.gateway.ordering.ClientRequest;
import io.rejoindb.gateway.ordering.SlotCommand;
import io.rejoindb.resp.Reply;
import io.rejoindb.resp.RespVersion;
import io.rejoindb.resp.search.SearchException;
import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** An {@code FT.*} command, which a {@link SearchRouter} executes. */
final class IndexRequest extends ClientRequest {
  private final CommandSpec spec;
  private final List<byte[]> arguments;
  private final String namespace;
  private final RespVersion version;
  private final RandomGenerator random;
  private final CatalogCache catalogCache;
  private long maxReplyBytes;

  /** {@code namespace} is the prefix of the connection's keys, or empty. */
  IndexRequest(
      CommandSpec spec,
      List<byte[]> arguments,
      String namespace,
      RespVersion version,
      RandomGenerator random,
      CatalogCache catalogCache) {
    super(EXCLUSIVE);
    this.spec = spec;
    this.arguments = arguments;
    this.namespace = namespace;
    this.version = version;
    this.random = random;
    this.catalogCache = catalogCache;
  }

  @Override
  public boolean isWrite() {
    return spec.isWrite();
  }

  @Override
  protected boolean acceptsPackedReplies() {
    return false;
  }

  @Override
  protected void start() {
    SearchRouter router = new SearchRouter(new Transport(), namespace, this::complete);
    try {
      switch (spec.getName()) {
        case "ft.create" -> router.createIndex(arguments, () -> complete(Reply.OK));
        case "ft.dropindex" -> router.dropIndex(arguments, () -> complete(Reply.OK));
        case "ft._list" -> router.listIndexes(names -> complete(IndexReplies.formatNames(names)));
        case "ft.info" ->
            router.describeIndex(
                arguments, info -> complete(IndexReplies.formatInfo(info, version)));
        case "ft.search" -> router.search(arguments, this::completeSearch);
        default -> throw new IllegalStateException(spec + " is no command on indexes");
      }
    } catch (SearchException failure) {
      complete(failure.toReply());
    }
  }

  private void completeSearch(SearchRouter.Page page) {
    Reply reply = IndexReplies.formatPage(page, version);
    holdOnly(ReplySizes.estimateHeapBytes(reply));
    complete(reply);
  }

  private final class Transport implements SearchTransport {
    @Override
    public void submit(byte[][] words, int slot, boolean isWrite, Consumer<Reply> listener) {
      submit(
          words,
          slot,
          isWrite ? SlotCommand.Kind.UNBATCHED_WRITE : SlotCommand.Kind.UNBATCHED_READ,
          listener);
    }

    @Override
    public void submitSmallRead(byte[][] words, int slot, Consumer<Reply> listener) {
      submit(words, slot, SlotCommand.Kind.QUICK_READ, listener);
    }

    @Override
    public void submitDetachedRead(byte[][] words, int slot, Consumer<Reply> listener) {
      sendDetachedRead(slot, words, listener);
    }

    private void submit(byte[][] words, int slot, SlotCommand.Kind kind, Consumer<Reply> listener) {
      sendCommand(
          slot,
          kind,
          words,
          reply -> {
            // A merged page is about as large as the largest reply.
            maxReplyBytes = Math.max(maxReplyBytes, ReplySizes.estimateHeapBytes(reply));
            holdOnly(maxReplyBytes);
            listener.accept(reply);
          });
    }

    @Override
    public CatalogCache getCatalogCache() {
      return catalogCache;
    }

    @Override
    public int findGroupHint(int slot) {
      return IndexRequest.this.findGroupHint(slot);
    }

    @Override
    public void scheduleTask(long delayNanos, Runnable task) {
      IndexRequest.this.scheduleTask(delayNanos, task);
    }

    @Override
    public long drawRandomLong() {
      return random.nextLong();
    }
  }
}
