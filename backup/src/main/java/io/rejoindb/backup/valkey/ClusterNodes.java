package io.rejoindb.backup.valkey;

import io.rejoindb.config.SlotSet;
import io.rejoindb.consensus.model.Address;
import io.rejoindb.resp.HashSlots;
import java.net.ProtocolException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads the reply to Valkey's {@code CLUSTER NODES}. */
final class ClusterNodes {
  /** The id, {@code IP:PORT@BUS_PORT[,HOSTNAME]}, six more fields, and the slots. */
  private static final Pattern PRIMARY_LINE =
      Pattern.compile("\\S+ (\\S*?):(\\d{1,5})@\\d+(?:,([^, ]*))?\\S*(?: \\S+){6} (.+)");

  private static final Pattern SLOT_RANGE = Pattern.compile("(\\d{1,5})(?:-(\\d{1,5}))?");

  /** {@code slots} is the server's text. */
  record Primary(Address address, String slots) {
    SlotSet parseSlots() {
      return SlotSet.parse(slots.strip().replace(' ', ','));
    }
  }

  private ClusterNodes() {}

  /**
   * Returns the owners of slots, in a fixed order. Throws if a slot has no owner or is migrating,
   * because keys could then be missing from all snapshots.
   *
   * @param defaultHost the host of a node that does not know its own
   */
  static List<Primary> parsePrimaries(String text, String defaultHost) throws ProtocolException {
    List<Primary> primaries = new ArrayList<>();
    BitSet ownedSlots = new BitSet();
    for (String line : text.lines().toList()) {
      Matcher fields = PRIMARY_LINE.matcher(line);
      if (!fields.matches()) {
        continue;
      }
      String slots = fields.group(4);
      if (slots.contains("[")) {
        throw new ProtocolException("a slot of the cluster is migrating; let that finish first");
      }
      for (Matcher range = SLOT_RANGE.matcher(slots); range.find(); ) {
        int firstSlot = Integer.parseInt(range.group(1));
        ownedSlots.set(
            firstSlot, 1 + (range.group(2) == null ? firstSlot : Integer.parseInt(range.group(2))));
      }
      String host =
          fields.group(3) == null || fields.group(3).isEmpty() ? fields.group(1) : fields.group(3);
      int port = Integer.parseInt(fields.group(2));
      if (port == 0) {
        throw new ProtocolException("the owner of the slots " + slots + " has no address");
      }
      primaries.add(new Primary(new Address(host.isEmpty() ? defaultHost : host, port), slots));
    }
    if (ownedSlots.nextClearBit(0) < HashSlots.SLOT_COUNT) {
      throw new ProtocolException(
          "slot " + ownedSlots.nextClearBit(0) + " of the cluster has no owner");
    }
    primaries.sort(Comparator.comparing(Primary::slots));
    return primaries;
  }
}
