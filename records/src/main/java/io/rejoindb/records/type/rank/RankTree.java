package io.rejoindb.records.type.rank;

import static io.rejoindb.consensus.model.Invariants.checkInvariant;
import static java.util.Objects.requireNonNull;

import io.rejoindb.commands.syntax.CommandException;
import io.rejoindb.records.row.ElementKeys;
import io.rejoindb.store.RowKey;
import io.rejoindb.store.RowReader;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A sorted set of keys in which each has a rank, counted from 0: a B+ tree whose inner nodes count
 * the keys below each child. Every operation takes O(log n).
 *
 * <p>Each node is one row, which is looked up by its id. No operation scans rows, so the row cache
 * can serve all, and tombstones slow none. Changes stay in memory until {@link #writeNodes}.
 */
public final class RankTree {
  private static final long ROOT_ID = 0;
  private static final int EDIT_WORK_BYTES = 1024;
  private static final byte[] LOWEST_KEY = {};

  private final RowReader rows;

  /** Null if no node is stored yet. */
  private final @Nullable ElementKeys storedKeys;

  private final long storedIdLimit;
  private long nodeIdLimit;

  /** By id. The value is null for a stored node that has been freed. */
  private final Map<Long, @Nullable RankNode> changedNodes = new LinkedHashMap<>();

  private long unwrittenBytes;

  /** The stored node that was read last at each height, which sequential access reads again. */
  private final Map<Integer, StoredNode> recentNodes = new HashMap<>();

  private @Nullable RankNode root;
  private @Nullable RankNode recentLeaf;
  private long recentLeafRank;

  private record StoredNode(long id, RankNode node) {}

  private RankTree(RowReader rows, @Nullable ElementKeys storedKeys, long storedIdLimit) {
    this.rows = rows;
    this.storedKeys = storedKeys;
    this.storedIdLimit = storedIdLimit;
    nodeIdLimit = Math.max(ROOT_ID + 1, storedIdLimit);
  }

  /**
   * Opens a stored tree, whose {@link #getNodeIdLimit} was {@code nodeIdLimit}. It reads no row.
   */
  public static RankTree open(RowReader rows, ElementKeys keys, long nodeIdLimit) {
    return new RankTree(rows, keys, nodeIdLimit);
  }

  /** Creates a tree of a few distinct {@code keys}, in any order. {@code rows} counts its work. */
  public static RankTree create(RowReader rows, List<byte[]> keys) {
    RankTree tree = new RankTree(rows, null, 0);
    tree.setRoot(
        RankNode.create(
            0,
            keys.stream().sorted(Arrays::compareUnsigned).map(RankNode::encodeLeafEntry).toList()));
    return tree;
  }

  public long getKeyCount() {
    return getRoot().countKeys();
  }

  /** Returns the number of keys below {@code key}, which is its rank if the tree has it. */
  public long countKeysBelow(byte[] key) {
    long keyCount = 0;
    RankNode node = getRoot();
    while (!node.isLeaf()) {
      int index = node.findChild(key);
      keyCount += node.countKeysBefore(index);
      node = readChild(node, index);
    }
    int index = node.searchKey(key);
    return keyCount + (index >= 0 ? index : -index - 1);
  }

  public boolean containsKey(byte[] key) {
    RankNode node = getRoot();
    while (!node.isLeaf()) {
      node = readChild(node, node.findChild(key));
    }
    return node.searchKey(key) >= 0;
  }

  /**
   * Returns the key with {@code rank}, which must exist. Neighboring ranks take O(1) on average.
   */
  public byte[] getKey(long rank) {
    RankNode node = recentLeaf;
    if (node == null || rank < recentLeafRank || rank >= recentLeafRank + node.getEntryCount()) {
      checkInvariant(rank >= 0 && rank < getKeyCount(), "a key has the rank", rank);
      long startRank = 0;
      for (node = getRoot(); !node.isLeaf(); ) {
        int index = 0;
        for (; rank >= startRank + node.getKeyCount(index); index++) {
          startRank += node.getKeyCount(index);
        }
        node = readChild(node, index);
      }
      recentLeaf = node;
      recentLeafRank = startRank;
    }
    return node.getKey((int) (rank - recentLeafRank));
  }

  /** Adds {@code key}, which the tree must not have. */
  public void insertKey(byte[] key) {
    if (getKeyCount() == Integer.MAX_VALUE) {
      throw CommandException.ofRequestLimit(
          "ERR the collection has %d elements, which is the limit".formatted(Integer.MAX_VALUE));
    }
    editRoot(key, true);
  }

  /** Removes {@code key}, which the tree must have. */
  public void removeKey(byte[] key) {
    editRoot(key, false);
  }

  /** Returns a number that exceeds the id of every node so far. */
  public long getNodeIdLimit() {
    return nodeIdLimit;
  }

  /** Returns the size of the nodes that {@link #writeNodes} would write. */
  public long getUnwrittenBytes() {
    return unwrittenBytes;
  }

  /** Stores the changes. An empty tree has no row. */
  public void writeNodes(
      ElementKeys keys, BiConsumer<RowKey, byte[]> putRow, Consumer<RowKey> deleteRow) {
    changedNodes.forEach((id, node) -> {
      if (node == null || node.getEntryCount() == 0) {
        deleteRow.accept(keys.forNode(id));
      } else {
        putRow.accept(keys.forNode(id), node.getRow());
        ParsedNodes.putNode(id, node);
      }
    });
  }

  private void editRoot(byte[] key, boolean isInsertion) {
    rows.countWork(EDIT_WORK_BYTES + (long) key.length);
    RankNode edited = editNode(getRoot(), key, isInsertion);
    if (edited.needsSplit()) {
      edited =
          RankNode.create(edited.getHeight() + 1, storeChild(LOWEST_KEY, nodeIdLimit++, edited));
    } else if (!edited.isLeaf() && edited.getEntryCount() == 1) {
      long childId = edited.getChildId(0);
      edited = readChild(edited, 0);
      changeNode(childId, null);
    }
    setRoot(edited);
  }

  /** Returns the new content of {@code node}, and stores that of the nodes below it. */
  private RankNode editNode(RankNode node, byte[] key, boolean isInsertion) {
    if (node.isLeaf()) {
      int index = node.searchKey(key);
      checkInvariant(
          (index < 0) == isInsertion, "the rank tree has the keys of the elements", storedKeys);
      return isInsertion
          ? node.insertLeafKey(-index - 1, key)
          : node.replaceEntries(index, index + 1, List.of());
    }
    int index = node.findChild(key);
    RankNode child = editNode(readChild(node, index), key, isInsertion);
    if (isInsertion || !child.needsMerge()) {
      if (!child.needsSplit()) {
        changeNode(node.getChildId(index), child);
        return node.withKeyCount(index, child.countKeys());
      }
      return node.replaceEntries(
          index, index + 1, storeChild(node.getKey(index), node.getChildId(index), child));
    }
    int firstIndex = Math.min(index, node.getEntryCount() - 2);
    RankNode merged =
        firstIndex == index
            ? child.appendNode(readChild(node, index + 1))
            : readChild(node, firstIndex).appendNode(child);
    changeNode(node.getChildId(firstIndex + 1), null);
    return node.replaceEntries(
        firstIndex,
        firstIndex + 2,
        storeChild(node.getKey(firstIndex), node.getChildId(firstIndex), merged));
  }

  /**
   * Stores {@code child}, in two halves if it is too large, and returns the entries of its parent.
   */
  private List<byte[]> storeChild(byte[] key, long id, RankNode child) {
    if (!child.needsSplit()) {
      return List.of(storeNode(key, id, child));
    }
    int middle = child.getEntryCount() / 2;
    return List.of(
        storeNode(key, id, child.replaceEntries(middle, child.getEntryCount(), List.of())),
        storeNode(
            child.createSeparator(middle),
            nodeIdLimit++,
            child.replaceEntries(0, middle, List.of())));
  }

  private byte[] storeNode(byte[] key, long id, RankNode node) {
    changeNode(id, node);
    return RankNode.encodeChildEntry(key, id, node);
  }

  /** Frees the node if {@code node} is null. */
  private void changeNode(long id, @Nullable RankNode node) {
    RankNode replaced =
        node == null && id >= storedIdLimit ? changedNodes.remove(id) : changedNodes.put(id, node);
    unwrittenBytes +=
        (node == null ? 0 : node.getRow().length)
            - (replaced == null ? 0 : replaced.getRow().length);
  }

  private void setRoot(RankNode node) {
    root = node;
    recentLeaf = null;
    changeNode(ROOT_ID, node);
  }

  private RankNode getRoot() {
    if (root == null) {
      root = readNode(ROOT_ID);
    }
    return root;
  }

  private RankNode readChild(RankNode parent, int index) {
    long id = parent.getChildId(index);
    RankNode changed = changedNodes.get(id);
    if (changed != null) {
      return changed;
    }
    StoredNode stored = recentNodes.get(parent.getHeight());
    if (stored == null || stored.id != id) {
      stored = new StoredNode(id, readNode(id));
      checkInvariant(
          stored.node.countKeys() == parent.getKeyCount(index),
          "a parent counts the keys of its child",
          storedKeys);
      recentNodes.put(parent.getHeight(), stored);
    }
    return stored.node;
  }

  private RankNode readNode(long id) {
    RowKey key = requireNonNull(storedKeys).forNode(id);
    return ParsedNodes.parseNode(
        id, requireNonNull(rows.getValue(key), () -> "rank node " + key + " is missing"));
  }
}
