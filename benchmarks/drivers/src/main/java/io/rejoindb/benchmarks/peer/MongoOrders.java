package io.rejoindb.benchmarks.peer;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.mongodb.ErrorCategory;
import com.mongodb.MongoBulkWriteException;
import com.mongodb.client.MongoCollection;
import com.mongodb.client.model.FindOneAndUpdateOptions;
import com.mongodb.client.model.InsertManyOptions;
import com.mongodb.client.model.Projections;
import com.mongodb.client.model.ReturnDocument;
import io.rejoindb.resp.Reply;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.bson.Document;
import org.bson.types.Binary;

/**
 * Executes the commands of the {@code orders} workload in MongoDB. A partition is one document, so
 * that a write needs no multi-document transaction. Its revision also serves as its version.
 *
 * <pre>{_id: "{tag}", header: ":suffix", revision: 1, body: bytes, ":suffix": bytes, ...}</pre>
 */
record MongoOrders(MongoCollection<Document> collection) {
  private static final String HEADER = "header";
  private static final String REVISION = "revision";
  private static final String BODY = "body";
  private static final Reply CONDITION_FAILED = Reply.array(Reply.integer(0), Reply.integer(0));

  /** The content of an {@code RJ.TXN}. */
  private record Update(Document filter, Document setFields, Document unsetFields, int stepCount) {
    static Update parse(byte[][] words) {
      Document filter = createFilter(words[1]);
      var setFields = new Document(HEADER, getSuffix(words[1]));
      var unsetFields = new Document();
      int index = 2;
      if (decodeText(words[index]).equals("IF")) {
        switch (decodeText(words[4])) {
          case "VERSION" -> filter.put(REVISION, decodeNumber(words[5]));
          case "FIELD" -> filter.put(REVISION, new Document("$gte", decodeNumber(words[7])));
          default -> {} // MISSING: the insertion checks it.
        }
        while (!decodeText(words[index]).equals("DO")) {
          index++;
        }
      }
      int stepCount = 0;
      for (; index < words.length; index += 2 + (int) decodeNumber(words[index + 1])) {
        switch (decodeText(words[index + 2])) {
          case "HSET" -> setFields.put(BODY, words[index + 5]);
          case "SET" -> setFields.put(getSuffix(words[index + 3]), words[index + 4]);
          case "DEL" -> unsetFields.put(getSuffix(words[index + 3]), "");
          default -> {} // Every transaction increments and returns the revision.
        }
        stepCount++;
      }
      return new Update(filter, setFields, unsetFields, stepCount);
    }

    Reply createReply(long revision) {
      return Reply.array(
          Reply.integer(1), Reply.array(Collections.nCopies(stepCount, Reply.integer(revision))));
    }
  }

  static boolean isCreation(byte[][] words) {
    return decodeText(words[0]).equals("RJ.TXN") && decodeText(words[4]).equals("MISSING");
  }

  /** Executes transactions that each create a partition, in one request. */
  List<Reply> createPartitions(List<byte[][]> commands) {
    List<Reply> replies = new ArrayList<>();
    List<Document> documents = new ArrayList<>();
    for (byte[][] words : commands) {
      Update update = Update.parse(words);
      update.filter.putAll(update.setFields);
      documents.add(update.filter.append(REVISION, 1L));
      replies.add(update.createReply(1));
    }
    try {
      collection.insertMany(documents, new InsertManyOptions().ordered(false));
    } catch (MongoBulkWriteException failure) {
      if (failure.getWriteConcernError() != null
          || failure.getWriteErrors().stream()
              .anyMatch(error -> error.getCategory() != ErrorCategory.DUPLICATE_KEY)) {
        throw failure;
      }
      failure.getWriteErrors().forEach(error -> replies.set(error.getIndex(), CONDITION_FAILED));
    }
    return replies;
  }

  Reply updatePartition(byte[][] words) {
    Update update = Update.parse(words);
    Document result =
        collection.findOneAndUpdate(
            update.filter,
            new Document("$inc", new Document(REVISION, 1L))
                .append("$set", update.setFields)
                .append("$unset", update.unsetFields),
            new FindOneAndUpdateOptions()
                .projection(Projections.include(REVISION))
                .returnDocument(ReturnDocument.AFTER));
    return result == null ? CONDITION_FAILED : update.createReply(result.getLong(REVISION));
  }

  Reply readHeader(byte[][] words) {
    Document partition =
        collection
            .find(createFilter(words[1]))
            .projection(Projections.include(REVISION, BODY))
            .first();
    return partition == null
        ? Reply.NULL
        : Reply.array(Reply.integer(partition.getLong(REVISION)), encodeHeader(partition));
  }

  Reply readPage(byte[][] words) {
    Document partition = collection.find(createFilter(words[1])).first();
    if (partition == null) {
      return Reply.array(Reply.NULL, Reply.array(List.of()));
    }
    NavigableMap<String, Reply> rows = new TreeMap<>();
    rows.put(partition.getString(HEADER), encodeHeader(partition));
    partition.keySet().stream()
        .filter(name -> name.startsWith(":"))
        .forEach(name -> rows.put(name, encodeValue(partition, name)));
    Reply version = Reply.integer(partition.getLong(REVISION));
    boolean isReversed = words.length > 4;
    List<Reply> page =
        (isReversed ? rows.reversed() : rows)
            .entrySet().stream()
                .limit(decodeNumber(words[3]))
                .<Reply>map(row ->
                    Reply.array(
                        Reply.bulk(decodeText(words[1]) + row.getKey()), version, row.getValue()))
                .toList();
    return Reply.array(page.size() < rows.size() ? Reply.OK : Reply.NULL, Reply.array(page));
  }

  private static Reply encodeHeader(Document partition) {
    return Reply.array(
        Reply.bulk(REVISION),
        Reply.integer(partition.getLong(REVISION)),
        Reply.bulk(BODY),
        encodeValue(partition, BODY));
  }

  static Reply encodeValue(Document document, String field) {
    return Reply.bulk(document.get(field, Binary.class).getData());
  }

  private static Document createFilter(byte[] key) {
    String text = decodeText(key);
    return new Document("_id", text.substring(0, text.indexOf('}') + 1));
  }

  private static String getSuffix(byte[] key) {
    String text = decodeText(key);
    return text.substring(text.indexOf('}') + 1);
  }

  private static long decodeNumber(byte[] word) {
    return Long.parseLong(decodeText(word));
  }

  static String decodeText(byte[] word) {
    return new String(word, UTF_8);
  }
}
