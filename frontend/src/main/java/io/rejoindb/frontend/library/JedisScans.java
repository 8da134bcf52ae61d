package io.rejoindb.frontend.library;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.rejoindb.commands.spec.CommandSpec;
import io.rejoindb.commands.spec.CommandSpecs;
import io.rejoindb.connection.command.LocalArguments;
import io.rejoindb.connection.library.ClientProfile;
import io.rejoindb.records.request.Request;
import io.rejoindb.resp.HashSlots;
import io.rejoindb.topology.Topology;
import java.util.regex.Pattern;

/**
 * Jedis's cluster client sends {@code SCAN} only to the owner of the pattern's hash tag, so it
 * needs {@code MOVED} after a move. Other libraries ask every primary, and need an empty page.
 */
public final class JedisScans {
  /** Matches a glob pattern up to the end of its first hash tag, if that tag has no wildcard. */
  private static final Pattern LITERAL_TAG = Pattern.compile("[^{]*+\\{[^}*?\\[\\\\]++}");

  private JedisScans() {}

  /** Returns the slot that the group must own to execute the command, or {@code NO_SLOT}. */
  public static int findRequiredSlot(
      ClientProfile profile, Topology topology, CommandSpec command, byte[][] arguments) {
    if (!command.equals(CommandSpecs.SCAN) || profile != ClientProfile.JEDIS) {
      return Request.NO_SLOT;
    }
    byte[] pattern = getPattern(new LocalArguments(arguments));
    if (!LITERAL_TAG.matcher(new String(pattern, ISO_8859_1)).lookingAt()) {
      return Request.NO_SLOT;
    }
    int slot = HashSlots.computeSlot(pattern);

    // No slot map leads to a group that has never owned the slot: the caller asks every primary.
    return topology.hasOwnedSlot(slot) || topology.acceptsSlot(slot) ? slot : Request.NO_SLOT;
  }

  /** Returns the value of the last {@code MATCH} option, or an empty array. */
  private static byte[] getPattern(LocalArguments words) {
    byte[] pattern = new byte[0];
    for (int index = 2; index + 1 < words.getCount(); index += 2) {
      if (words.getKeyword(index).equals("match")) {
        pattern = words.getBytes(index + 1);
      }
    }
    return pattern;
  }
}
