package io.rejoindb.client;

import io.rejoindb.resp.HashSlots;
import io.rejoindb.resp.Reply;
import io.rejoindb.resp.search.IndexDefinition;
import io.rejoindb.resp.search.SearchException;
import io.rejoindb.resp.search.SearchHit;
import io.rejoindb.resp.search.SearchPage;
import io.rejoindb.resp.search.SearchRequest;
import io.rejoindb.resp.search.WordReader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;

/**
 * Executes one {@code FT.*} command on all groups, for a gateway or for {@link Indexes}. Each
 * method takes the command's arguments, and throws a {@link SearchException} if they are invalid.
 * Otherwise it calls its listener or the failure listener once, with no request pending.
 */
public final class SearchRouter {
  /** {@code FT.CREATE} waits for about a second, so that a small index is usable at once. */
  private static final int MAX_BUILD_POLL_COUNT = 50;

  private static final long BUILD_POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  /** The pending requests of a query ask for about this many hits. */
  private static final int MAX_PENDING_HIT_COUNT = 65_536;

  private static final int MAX_CONTENT_ATTEMPT_COUNT = 4;

  private final SearchTransport transport;
  private final String namespace;
  private final Consumer<Reply.SimpleError> onFailure;
  private final CatalogEditor catalogs;

  /**
   * The merged result of a query.
   *
   * @param hits those after the offset, with the keys as the client knows them
   */
  public record Page(long totalCount, List<SearchHit> hits, boolean hasContent) {}

  /** {@code namespace} is empty, or starts every key and index name and has their hash tag. */
  public SearchRouter(
      SearchTransport transport, String namespace, Consumer<Reply.SimpleError> onFailure) {
    this.transport = transport;
    this.namespace = namespace;
    this.onFailure = onFailure;
    catalogs = new CatalogEditor(transport, onFailure);
  }

  public void createIndex(List<byte[]> arguments, Runnable onCreated) {
    IndexDefinition definition =
        IndexDefinition.parse(transport.drawRandomLong(), arguments).addNamespace(namespace);
    catalogs.changeCatalog(
        (current, definitions) -> {
          if (current.findDefinition(definition.getName()) != null) {
            throw new SearchException("Index already exists");
          }
          definitions.add(definition);
        },
        () -> waitForBuild(definition, MAX_BUILD_POLL_COUNT, onCreated));
  }

  private void waitForBuild(IndexDefinition definition, int remainingCount, Runnable onEnded) {
    surveyBuild(
        definition,
        false,
        info -> {
          if (info.isComplete() || remainingCount == 0) {
            onEnded.run();
          } else {
            transport.scheduleTask(
                BUILD_POLL_INTERVAL_NANOS,
                () -> waitForBuild(definition, remainingCount - 1, onEnded));
          }
        },
        error -> onEnded.run());
  }

  /** No group stops maintaining the index before all have stopped answering queries on it. */
  public void dropIndex(List<byte[]> arguments, Runnable onDropped) {
    String name = parseName(arguments.subList(0, 1));
    // Some versions of redis-py send an empty word instead of DD.
    if (arguments.stream().skip(1).anyMatch(word -> word.length > 0)) {
      throw new SearchException(
          "unsupported option of FT.DROPINDEX, such as DD; it never deletes the records");
    }
    catalogs.changeCatalog(
        (current, definitions) -> {
          if (current.definitions().stream().noneMatch(each -> each.getName().equals(name))) {
            throw SearchException.ofUnknownIndex(removeNamespace(name));
          }
          definitions.replaceAll(each -> each.getName().equals(name) ? each.markDropping() : each);
        },
        () -> catalogs.changeCatalog((current, definitions) -> {}, onDropped));
  }

  public void listIndexes(Consumer<List<String>> onListed) {
    catalogs.readCatalog(catalog ->
        onListed.accept(
            catalog.definitions().stream()
                .filter(each -> !each.isDropping() && each.getName().startsWith(namespace))
                .map(each -> removeNamespace(each.getName()))
                .toList()));
  }

  public void describeIndex(List<byte[]> arguments, Consumer<IndexInfo> onDescribed) {
    readDefinition(
        parseName(arguments),
        definition ->
            surveyBuild(
                definition,
                false,
                info -> {
                  // Polling the progress must not scan the groups that have finished.
                  if (info.isComplete()) {
                    surveyBuild(definition, true, onDescribed, onFailure);
                  } else {
                    onDescribed.accept(info);
                  }
                },
                onFailure));
  }

  private void surveyBuild(
      IndexDefinition definition,
      boolean countsRecords,
      Consumer<IndexInfo> onSurveyed,
      Consumer<Reply.SimpleError> onError) {
    Arguments arguments = new Arguments(definition.getName());
    if (countsRecords) {
      arguments.add("COUNT");
    }
    LongSummaryStatistics builtCounts = new LongSummaryStatistics();
    LongSummaryStatistics recordCounts = new LongSummaryStatistics();
    new SlotSurvey(
            transport,
            "RJ.INDEXINFO",
            false,
            List.of(arguments.toArray()),
            SlotSurvey.DEFAULT_CONCURRENCY)
        .start(
            createSlots(),
            result -> {
              builtCounts.accept(Replies.toLong(Replies.toList(result).get(0)));
              recordCounts.accept(Replies.toLong(Replies.toList(result).get(1)));
            },
            error -> {
              if (error != null) {
                onError.accept(error);
                return;
              }
              onSurveyed.accept(
                  new IndexInfo(
                      removeNamespace(definition.getName()),
                      definition.getPrefixes().stream().map(this::removeNamespace).toList(),
                      definition.getFields(),
                      (double) builtCounts.getSum() / createSlots().cardinality(),
                      recordCounts.getMin() < 0
                          ? OptionalLong.empty()
                          : OptionalLong.of(recordCounts.getSum())));
            });
  }

  public void search(List<byte[]> arguments, Consumer<Page> onFound) {
    List<byte[]> words = new ArrayList<>(arguments);
    words.set(0, Arguments.encode(parseName(arguments.subList(0, 1))));
    SearchRequest request = SearchRequest.parse(words);
    Runnable searchLocalRows = () -> searchLocalRows(request, words, onFound);
    if (!namespace.isEmpty()) {
      searchLocalRows.run();
      return;
    }
    Consumer<SearchPage> onMerged =
        merged -> onFound.accept(createPage(request, merged, merged.getMatchCount()));
    new PartitionedSearch(
            transport,
            request,
            words,
            new PartitionedSearch.Listener(onMerged, searchLocalRows, onFailure))
        .start();
  }

  private void searchLocalRows(SearchRequest request, List<byte[]> words, Consumer<Page> onFound) {
    Runnable onRepeatedMismatch =
        () ->
            onFailure.accept(
                new Reply.SimpleError(
                    "INDEXBUILDING index '"
                        + removeNamespace(request.indexName())
                        + "' has not reached every group; FT.INFO spreads it if its user may write"));
    searchWithContent(
        request,
        words,
        onFound,
        () ->
            readDefinition(
                request.indexName(),
                definition -> searchWithContent(request, words, onFound, onRepeatedMismatch)));
  }

  /** {@code onMismatch} runs unless all groups have the same index of the request's name. */
  private void searchWithContent(
      SearchRequest request, List<byte[]> words, Consumer<Page> onFound, Runnable onMismatch) {
    searchAllSlots(
        request,
        words,
        (merged, indexId) -> onFound.accept(createPage(request, merged, merged.getMatchCount())),
        onMismatch,
        error -> {
          if (request.hasContent() && SearchPage.isSizeError(error)) {
            searchInTwoSteps(request, words, onFound, onMismatch, 1);
          } else {
            onFailure.accept(error);
          }
        });
  }

  /**
   * Finds the page's keys, and then reads only their fields. Each group's own first hits may be too
   * large although the page is not.
   */
  private void searchInTwoSteps(
      SearchRequest request,
      List<byte[]> words,
      Consumer<Page> onFound,
      Runnable onMismatch,
      int attemptCount) {
    List<byte[]> keyWords = new ArrayList<>(words);
    keyWords.add(Arguments.encode("NOCONTENT"));
    ObjLongConsumer<SearchPage> onKeysFound =
        (keys, indexId) ->
            new KeyMatcher(transport, indexId, request, words)
                .start(
                    keys.listHits().stream().map(SearchHit::key).toList(),
                    matched -> {
                      if (matched.hasSameHits(keys)) {
                        onFound.accept(createPage(request, matched, keys.getMatchCount()));
                      } else if (attemptCount < MAX_CONTENT_ATTEMPT_COUNT) {
                        searchInTwoSteps(request, words, onFound, onMismatch, attemptCount + 1);
                      } else {
                        onFailure.accept(
                            new Reply.SimpleError(
                                "NOTAPPLIED the hits kept changing while their fields were read; retry, or use RETURN or NOCONTENT"));
                      }
                    },
                    failure -> {
                      if (failure instanceof Reply.SimpleError error) {
                        onFailure.accept(error);
                      } else {
                        onMismatch.run();
                      }
                    });
    searchAllSlots(SearchRequest.parse(keyWords), keyWords, onKeysFound, onMismatch, onFailure);
  }

  /** {@code onMerged} also gets the id of the index. */
  private void searchAllSlots(
      SearchRequest request,
      List<byte[]> words,
      ObjLongConsumer<SearchPage> onMerged,
      Runnable onMismatch,
      Consumer<Reply.SimpleError> onError) {
    SearchPage merged = new SearchPage(request);
    Set<Reply> indexIds = new HashSet<>();
    int concurrency = MAX_PENDING_HIT_COUNT / Math.max(1, request.getHitCount());
    new SlotSurvey(transport, "RJ.SEARCH", false, words, concurrency)
        .start(
            createSlots(),
            result -> {
              if (result instanceof Reply.Array fields) {
                indexIds.add(fields.elements().get(0));
                transport
                    .getCatalogCache()
                    .clearIfOutdated(request.indexName(), Replies.toLong(fields.elements().get(0)));
                merged.addEncodedPage(fields.elements().get(1));
              } else {
                indexIds.add(Reply.NULL);
              }
            },
            error -> {
              if (indexIds.size() > 1 || indexIds.contains(Reply.NULL)) {
                onMismatch.run();
              } else if (error != null) {
                onError.accept(error);
              } else {
                onMerged.accept(merged, Replies.toLong(indexIds.iterator().next()));
              }
            });
  }

  private Page createPage(SearchRequest request, SearchPage merged, long matchCount) {
    List<SearchHit> firstHits = merged.listHits();
    return new Page(
        request.isCounted() ? matchCount : firstHits.size(),
        firstHits.stream()
            .skip(request.offset())
            .map(hit ->
                new SearchHit(
                    Arrays.copyOfRange(hit.key(), namespace.length(), hit.key().length),
                    hit.sortValue(),
                    hit.fields()))
            .toList(),
        request.hasContent());
  }

  private void readDefinition(String name, Consumer<IndexDefinition> onRead) {
    catalogs.readCatalog(catalog -> {
      IndexDefinition definition = catalog.findDefinition(name);
      if (definition == null) {
        onFailure.accept(SearchException.ofUnknownIndex(removeNamespace(name)).toReply());
      } else {
        onRead.accept(definition);
      }
    });
  }

  /** Returns the slots that can have records of the namespace. */
  private BitSet createSlots() {
    if (namespace.isEmpty()) {
      return CatalogEditor.createAllSlots();
    }
    BitSet slots = new BitSet();
    slots.set(HashSlots.computeSlot(Arguments.encode(namespace)));
    return slots;
  }

  private String parseName(List<byte[]> arguments) {
    return namespace + new WordReader(arguments).readName("the index name");
  }

  private String removeNamespace(String name) {
    return name.substring(namespace.length());
  }
}
