package io.rejoindb.gateway.command;

import io.rejoindb.client.IndexInfo;
import io.rejoindb.client.SearchRouter;
import io.rejoindb.resp.Reply;
import io.rejoindb.resp.RespVersion;
import io.rejoindb.resp.search.IndexField;
import io.rejoindb.resp.search.SearchHit;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** The replies of {@code FT.*}, in the shapes that libraries for Redis's search commands parse. */
final class IndexReplies {
  private IndexReplies() {}

  static Reply formatNames(List<String> names) {
    return Reply.set(names.stream().map(Reply::bulk).toList());
  }

  static Reply formatPage(SearchRouter.Page page, RespVersion version) {
    List<Reply> results = new ArrayList<>();
    for (SearchHit hit : page.hits()) {
      Reply key = Reply.bulk(hit.key());
      Reply fields = Reply.map(hit.fields().stream().map(Reply::bulk).toList());
      if (version == RespVersion.RESP2) {
        results.addAll(page.hasContent() ? List.of(key, fields) : List.of(key));
      } else {
        List<Reply> result = new ArrayList<>();
        addProperty(result, "id", key);
        if (page.hasContent()) {
          addProperty(result, "extra_attributes", fields);
        }
        addProperty(result, "values", Reply.array());
        results.add(Reply.map(result));
      }
    }
    if (version == RespVersion.RESP2) {
      results.addFirst(Reply.integer(page.totalCount()));
      return Reply.array(results);
    }
    List<Reply> properties = new ArrayList<>();
    addProperty(properties, "attributes", Reply.array());
    addProperty(properties, "format", Reply.simpleString("STRING"));
    addProperty(properties, "results", Reply.array(results));
    addProperty(properties, "total_results", Reply.integer(page.totalCount()));
    addProperty(properties, "warning", Reply.array());
    return Reply.map(properties);
  }

  static Reply formatInfo(IndexInfo info, RespVersion version) {
    List<Reply> definition = new ArrayList<>();
    addProperty(definition, "key_type", Reply.simpleString("HASH"));
    addProperty(
        definition, "prefixes", Reply.array(info.prefixes().stream().map(Reply::bulk).toList()));
    List<Reply> properties = new ArrayList<>();
    addProperty(properties, "index_name", Reply.bulk(info.name()));
    addProperty(properties, "index_options", Reply.array());
    addProperty(properties, "index_definition", Reply.map(definition));
    addProperty(
        properties,
        "attributes",
        Reply.array(info.fields().stream().map(field -> formatField(field, version)).toList()));
    info.recordCount()
        .ifPresent(count -> addProperty(properties, "num_docs", Reply.integer(count)));
    addProperty(properties, "indexing", Reply.integer(info.isComplete() ? 0 : 1));
    addProperty(properties, "percent_indexed", Reply.float64(info.builtFraction()));
    return Reply.map(properties);
  }

  private static Reply formatField(IndexField field, RespVersion version) {
    List<Reply> properties = new ArrayList<>();
    addProperty(properties, "identifier", Reply.bulk(field.identifier()));
    addProperty(properties, "attribute", Reply.bulk(field.attribute()));
    addProperty(properties, "type", Reply.simpleString(field.type().name()));
    if (field.type() == IndexField.Type.TAG) {
      addProperty(properties, "SEPARATOR", Reply.bulk(String.valueOf(field.separator())));
    }
    List<Reply> flags = field.listFlags().stream().map(Reply::simpleString).toList();
    if (version == RespVersion.RESP3) {
      addProperty(properties, "flags", Reply.array(flags));
      return Reply.map(properties);
    }
    properties.addAll(flags);
    if (field.isPartitioned()) {
      // node-redis expects a value after any word that is not one of Redis's flags.
      properties.add(Reply.integer(1));
    }
    return Reply.array(properties);
  }

  private static void addProperty(List<Reply> properties, String name, Reply value) {
    Collections.addAll(properties, Reply.simpleString(name), value);
  }
}
