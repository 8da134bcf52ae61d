package io.rejoindb.records.type.rank;

import org.jspecify.annotations.Nullable;

/**
 * The nodes that the process has parsed or written last, at most 1 MiB. Successive commands on a
 * collection share most of their path, and the overlay returns the very array that was written.
 *
 * <p>A node counts only for the identical array, so an entry is never outdated. Nodes are
 * immutable, so threads need no lock.
 */
final class ParsedNodes {
  private static final int NODE_COUNT = 128;
  private static final int MAX_ROW_BYTES = 2048;
  private static final @Nullable RankNode[] NODES = new RankNode[NODE_COUNT];

  private ParsedNodes() {}

  @SuppressWarnings("ReferenceEquality") // Comparing the content would cost as much as parsing.
  static RankNode parseNode(long id, byte[] row) {
    RankNode node = NODES[Math.floorMod(id, NODE_COUNT)];
    if (node == null || node.getRow() != row) {
      node = new RankNode(row);
      putNode(id, node);
    }
    return node;
  }

  static void putNode(long id, RankNode node) {
    if (node.getRow().length <= MAX_ROW_BYTES) {
      NODES[Math.floorMod(id, NODE_COUNT)] = node;
    }
  }
}
