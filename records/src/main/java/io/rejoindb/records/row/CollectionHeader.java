package io.rejoindb.records.row;

import java.nio.ByteBuffer;

/**
 * The body of a record whose elements are in rows of their own. Trailing components that are 0 are
 * not stored, and the last two are 0 unless the collection has a rank tree.
 *
 * <pre>
 * id(8) elementCount(8) [chunkCount(4) [nodeIdLimit(8) removedCount(8)]]
 * </pre>
 *
 * @param id a number that the slot never reuses, in the key of each of those rows
 * @param chunkCount the number of chunks of all elements
 * @param nodeIdLimit exceeds the id of every node that the rank tree has had
 * @param removedCount the number of elements that were ever removed, which may be tombstones
 */
public record CollectionHeader(
    long id, long elementCount, int chunkCount, long nodeIdLimit, long removedCount) {
  static CollectionHeader decode(ByteBuffer body) {
    return new CollectionHeader(
        body.getLong(),
        body.getLong(),
        body.hasRemaining() ? body.getInt() : 0,
        body.hasRemaining() ? body.getLong() : 0,
        body.hasRemaining() ? body.getLong() : 0);
  }

  public boolean hasRankTree() {
    return nodeIdLimit > 0;
  }

  public byte[] encode() {
    int optionalBytes = chunkCount == 0 ? 0 : Integer.BYTES;
    ByteBuffer body =
        ByteBuffer.allocate(
            2 * Long.BYTES + (hasRankTree() ? Integer.BYTES + 2 * Long.BYTES : optionalBytes));
    body.putLong(id).putLong(elementCount);
    if (body.hasRemaining()) {
      body.putInt(chunkCount);
    }
    return (hasRankTree() ? body.putLong(nodeIdLimit).putLong(removedCount) : body).array();
  }
}
