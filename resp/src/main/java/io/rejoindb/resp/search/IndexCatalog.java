package io.rejoindb.resp.search;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The definitions of all indexes of a cluster. Every group has a copy, which only a later catalog
 * replaces.
 *
 * @param changeId a random number. It orders catalogs of one version, which exist only after a
 *     group has lost writes.
 */
public record IndexCatalog(long version, long changeId, List<IndexDefinition> definitions) {
  public static final IndexCatalog EMPTY = new IndexCatalog(0, 0, List.of());

  /** Bounds the time that a write takes to find its indexes, and the rows that it writes. */
  private static final int MAX_INDEX_COUNT = 64;

  public IndexCatalog {
    definitions = List.copyOf(definitions);
    if (definitions.size() > MAX_INDEX_COUNT) {
      throw new SearchException("a cluster has at most %d indexes", MAX_INDEX_COUNT);
    }
  }

  public boolean isLaterThan(IndexCatalog other) {
    return version > other.version || (version == other.version && changeId > other.changeId);
  }

  /** Returns the index with {@code name} that is not being dropped, or null. */
  public @Nullable IndexDefinition findDefinition(String name) {
    for (IndexDefinition definition : definitions) {
      if (!definition.isDropping() && definition.getName().equals(name)) {
        return definition;
      }
    }
    return null;
  }

  /** Like {@link #findDefinition}, but throws a {@link SearchException} if there is none. */
  public IndexDefinition getDefinition(String name) {
    IndexDefinition definition = findDefinition(name);
    if (definition == null) {
      throw SearchException.ofUnknownIndex(name);
    }
    return definition;
  }

  /** Returns the bytes that groups store and routers send. They are part of the disk format. */
  public byte[] encode() {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (DataOutputStream out = new DataOutputStream(bytes)) {
      out.writeLong(version);
      out.writeLong(changeId);
      out.writeByte(definitions.size());
      for (IndexDefinition definition : definitions) {
        List<String> words = definition.listWords();
        out.writeLong(definition.getId());
        out.writeBoolean(definition.isDropping());
        out.writeByte(words.size());
        for (String word : words) {
          out.writeUTF(word);
        }
      }
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    return bytes.toByteArray();
  }

  /** Decodes the result of {@link #encode}, or throws a {@link SearchException}. */
  public static IndexCatalog decode(byte[] bytes) {
    try (DataInputStream in = new DataInputStream(new ByteArrayInputStream(bytes))) {
      long version = in.readLong();
      long changeId = in.readLong();
      Map<Long, IndexDefinition> definitionsById = new LinkedHashMap<>();
      for (int count = in.readUnsignedByte(); count > 0; count--) {
        long id = in.readLong();
        boolean isDropping = in.readBoolean();
        List<byte[]> words = new ArrayList<>();
        for (int wordCount = in.readUnsignedByte(); wordCount > 0; wordCount--) {
          words.add(in.readUTF().getBytes(UTF_8));
        }
        IndexDefinition definition = IndexDefinition.parse(id, words);
        definitionsById.put(id, isDropping ? definition.markDropping() : definition);
      }
      return new IndexCatalog(version, changeId, List.copyOf(definitionsById.values()));
    } catch (IOException failure) {
      throw new SearchException("the index catalog is malformed: %s", failure);
    }
  }
}
