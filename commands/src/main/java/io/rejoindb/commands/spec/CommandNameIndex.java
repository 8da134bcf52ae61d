package io.rejoindb.commands.spec;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.rejoindb.commands.syntax.Arguments;
import java.util.Collection;
import org.jspecify.annotations.Nullable;

/** Finds a command by the bytes of its name, in any letter case and without an allocation. */
final class CommandNameIndex {
  private static final int MAX_NAME_LENGTH = 32;
  private static final int LOWER_CASE_BIT = 'a' - 'A';

  /** An open-addressed hash table that is at most a quarter full. */
  private final @Nullable CommandSpec[] cells;

  CommandNameIndex(Collection<CommandSpec> specs) {
    cells = new CommandSpec[8 * Integer.highestOneBit(specs.size())];
    for (CommandSpec spec : specs) {
      cells[findCell(spec.getName().getBytes(US_ASCII))] = spec;
    }
  }

  @Nullable CommandSpec findSpec(byte[] name) {
    return name.length > MAX_NAME_LENGTH ? null : cells[findCell(name)];
  }

  /** Returns the cell that has {@code name}, or else the empty one that would get it. */
  private int findCell(byte[] name) {
    int hash = 0;
    for (byte character : name) {
      hash = 31 * hash + (character | LOWER_CASE_BIT);
    }
    for (int cell = hash & (cells.length - 1); ; cell = (cell + 1) & (cells.length - 1)) {
      CommandSpec spec = cells[cell];
      if (spec == null || Arguments.equalsIgnoreCase(name, spec.getName())) {
        return cell;
      }
    }
  }
}
