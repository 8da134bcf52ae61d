package io.rejoindb.commands.spec;

import io.rejoindb.commands.syntax.Arguments;
import io.rejoindb.commands.syntax.CommandException;
import io.rejoindb.config.AccessRole;
import io.rejoindb.resp.HashSlots;
import io.rejoindb.resp.Reply;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * What is known about a data command without executing it. Instances are compared by identity.
 *
 * <p>A method that takes {@code words}, the name and the arguments of a call, requires that {@link
 * #validate} has accepted them.
 */
public final class CommandSpec {
  /** The slot of a command without keys. */
  public static final int NO_SLOT = -1;

  /** The slot of a command whose keys are in several slots. */
  public static final int CROSS_SLOT = -2;

  private final String name;
  private final String group;
  private final int arity;
  private final ArgumentPositions keyPositions;
  private final @Nullable Function<Arguments, ArgumentPositions> keyLocator;
  private final ArgumentPositions valuePositions;
  private final Distribution distribution;
  private final EnumSet<CommandFlag> flags;
  private final @Nullable NestingSyntax nestingSyntax;
  private final @Nullable CommandSpec readOnlyVariant;

  /** Finds the commands that a command runs, or throws a {@link CommandException}. */
  interface NestingSyntax {
    List<Invocation> parseNestedCommands(Arguments arguments);
  }

  private CommandSpec(Builder builder) {
    name = builder.name;
    group = builder.group;
    arity = builder.arity;
    keyPositions = builder.keyPositions;
    keyLocator = builder.keyLocator;
    valuePositions = builder.valuePositions;
    distribution = builder.distribution;
    flags = builder.flags.clone();
    nestingSyntax = builder.nestingSyntax;
    readOnlyVariant = builder.readOnlyVariant;
  }

  /** Starts a specification with one key, its first argument. See {@link #getArity}. */
  public static Builder createBuilder(String name, String group, int arity) {
    return new Builder(name, group, arity);
  }

  /** Returns the name in lower case. */
  public String getName() {
    return name;
  }

  /** Returns the group, as in {@code COMMAND DOCS}: string, hash, generic and so on. */
  public String getGroup() {
    return group;
  }

  /** Returns the number of words including the name; if negative, minus the minimum number. */
  public int getArity() {
    return arity;
  }

  /** For a command that runs others, these are the positions of the key that routes it. */
  public ArgumentPositions getKeyPositions() {
    return keyPositions;
  }

  /** Returns whether options precede the keys, so that {@link #getKeyPositions} does not apply. */
  public boolean hasMovableKeys() {
    return keyLocator != null;
  }

  public Distribution getDistribution() {
    return distribution;
  }

  public boolean hasFlag(CommandFlag flag) {
    return flags.contains(flag);
  }

  public boolean hasKeys() {
    return keyPositions.first() > 0;
  }

  public boolean isWrite() {
    return hasFlag(CommandFlag.WRITE);
  }

  public boolean acceptsWordCount(int wordCount) {
    return arity > 0 ? wordCount == arity : wordCount >= -arity;
  }

  /** A script runs no command that runs others, or that needs more than a keyspace. */
  public boolean isAllowedInScript() {
    return nestingSyntax == null
        && !hasFlag(CommandFlag.RUNS_SCRIPT)
        && !hasFlag(CommandFlag.NO_NESTING)
        && !hasFlag(CommandFlag.ROUTER_ONLY);
  }

  /** Returns false for a Valkey command that is out of scope. */
  public boolean isSupported() {
    return !hasFlag(CommandFlag.OUT_OF_SCOPE);
  }

  /** Returns the command that a user with {@code role} runs under this command's name. */
  public CommandSpec resolveVariant(@Nullable AccessRole role) {
    return role == AccessRole.READ_ONLY && readOnlyVariant != null ? readOnlyVariant : this;
  }

  /** Only the administrator may delete every record of the group. */
  public AccessRole getRequiredRole() {
    if (!isWrite()) {
      return AccessRole.READ_ONLY;
    }
    return hasFlag(CommandFlag.DELETES_ALL_KEYS)
        ? AccessRole.ADMINISTRATOR
        : AccessRole.APPLICATION;
  }

  /**
   * Returns the error for a command that is out of scope, has a wrong number of arguments or too
   * long a key, and otherwise null.
   */
  public @Nullable Reply validate(byte[][] words) {
    try {
      checkWords(words);
      return null;
    } catch (CommandException failure) {
      return failure.toReply();
    }
  }

  /** Returns the keys at {@link #getKeyPositions}, as {@code COMMAND GETKEYS} does. */
  public List<byte[]> listKeys(byte[][] words) {
    return locateKeys(words).selectWords(words);
  }

  /** Passes each of {@link #listKeys} to {@code visitor}. */
  void visitKeys(byte[][] words, Consumer<byte[]> visitor) {
    locateKeys(words).visitWords(words, visitor);
  }

  /** Returns null if the command has no key. */
  public byte @Nullable [] findFirstKey(byte[][] words) {
    int index = locateKeys(words).first();
    return index > 0 ? words[index] : null;
  }

  /** Returns the slot of {@link #listKeys}, {@link #NO_SLOT} or {@link #CROSS_SLOT}. */
  public int computeSlot(byte[][] words) {
    int slot = NO_SLOT;
    ArgumentPositions keys = locateKeys(words);
    int lastIndex = keys.findLastIndex(words);
    for (int index = keys.first(); index <= lastIndex; index = keys.getNextIndex(index)) {
      int keySlot = HashSlots.computeSlot(words[index]);
      if (slot != NO_SLOT && keySlot != slot) {
        return CROSS_SLOT;
      }
      slot = keySlot;
    }
    return slot;
  }

  /**
   * Returns the commands that this one runs, with their keys in the slot of its own. The list is
   * empty for an ordinary command, and for a malformed one, which runs nothing.
   */
  public List<Invocation> listNestedCommands(byte[][] words) {
    try {
      return nestingSyntax == null
          ? List.of()
          : nestingSyntax.parseNestedCommands(new Arguments(name, words));
    } catch (CommandException _) {
      return List.of();
    }
  }

  /** Returns the words that the command, or one that it runs, may store whole as a value. */
  public List<byte[]> listStoredValues(byte[][] words) {
    List<byte[]> values = valuePositions.selectWords(words);
    for (Invocation nested : listNestedCommands(words)) {
      values.addAll(nested.spec().listStoredValues(nested.words()));
    }
    return values;
  }

  @Override
  public String toString() {
    return name;
  }

  public void checkWords(byte[][] words) {
    if (!isSupported()) {
      throw new CommandException(
          "ERR unsupported command '%s': %s are out of scope".formatted(name, group));
    }
    if (!acceptsWordCount(words.length)) {
      throw Arguments.createArityError(name);
    }
    ArgumentPositions keys = locateKeys(words);
    int lastIndex = keys.findLastIndex(words);
    for (int index = keys.first(); index <= lastIndex; index = keys.getNextIndex(index)) {
      Arguments.checkKeyLength(words[index]);
    }
  }

  private ArgumentPositions locateKeys(byte[][] words) {
    return keyLocator == null ? keyPositions : keyLocator.apply(new Arguments(name, words));
  }

  /** Collects the properties of a {@link CommandSpec}. */
  public static final class Builder {
    private final String name;
    private final String group;
    private final int arity;
    private final EnumSet<CommandFlag> flags = EnumSet.noneOf(CommandFlag.class);
    private ArgumentPositions keyPositions = ArgumentPositions.at(1);
    private @Nullable Function<Arguments, ArgumentPositions> keyLocator;
    private ArgumentPositions valuePositions = ArgumentPositions.NONE;
    private Distribution distribution = Distribution.SINGLE_SLOT;
    private @Nullable NestingSyntax nestingSyntax;
    private @Nullable CommandSpec readOnlyVariant;

    private Builder(String name, String group, int arity) {
      this.name = name;
      this.group = group;
      this.arity = arity;
    }

    public Builder addFlags(CommandFlag... added) {
      flags.addAll(Arrays.asList(added));
      return this;
    }

    public Builder setKeys(ArgumentPositions positions) {
      keyPositions = positions;
      return this;
    }

    /** {@code locator} finds keys that follow options, or throws a {@link CommandException}. */
    Builder setKeyLocator(Function<Arguments, ArgumentPositions> locator) {
      keyLocator = locator;
      return this;
    }

    /** Names the arguments that are stored whole, so that a large one can be staged. */
    Builder setValues(ArgumentPositions positions) {
      valuePositions = positions;
      return this;
    }

    Builder setDistribution(Distribution newDistribution) {
      distribution = newDistribution;
      return this;
    }

    Builder setNestingSyntax(NestingSyntax syntax) {
      nestingSyntax = syntax;
      return this;
    }

    Builder setReadOnlyVariant(CommandSpec variant) {
      readOnlyVariant = variant;
      return this;
    }

    public CommandSpec build() {
      return new CommandSpec(this);
    }
  }
}
