package io.rejoindb.commands.spec;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Collects the specifications of one group of commands for {@link CommandSpecs}. */
final class SpecGroup {
  private final String groupName;
  private final List<CommandSpec.Builder> builders = new ArrayList<>();

  SpecGroup(String groupName) {
    this.groupName = groupName;
  }

  CommandSpec.Builder addRead(String name, int arity) {
    builders.add(CommandSpec.createBuilder(name, groupName, arity));
    return builders.getLast();
  }

  CommandSpec.Builder addWrite(String name, int arity) {
    return addRead(name, arity).addFlags(CommandFlag.WRITE);
  }

  /** Adds the blocking form of a pop, whose keys are at {@code keys}. */
  void addBlockingWrite(String name, int arity, ArgumentPositions keys) {
    addWrite(name, arity).setKeys(keys).addFlags(CommandFlag.BLOCKING);
  }

  /** Adds a read of one key for each of {@code names}. */
  void addReads(int arity, String... names) {
    Arrays.stream(names).forEach(name -> addRead(name, arity));
  }

  /** Adds a write to one key for each of {@code names}. */
  void addWrites(int arity, String... names) {
    Arrays.stream(names).forEach(name -> addWrite(name, arity));
  }

  List<CommandSpec> buildSpecs() {
    return builders.stream().map(CommandSpec.Builder::build).toList();
  }
}
