package io.rejoindb.consensus.state;

import io.rejoindb.consensus.model.LossDeclaration;
import io.rejoindb.consensus.model.MemberName;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * The loss declarations that an operator has given to this process. They are never persisted: a
 * rolled-back volume would revive one for a member that has come back and holds acknowledged
 * writes.
 */
public final class DeclarationTable {
  private final Map<MemberName, LossDeclaration> declarations = new TreeMap<>();

  public List<LossDeclaration> getAll() {
    return List.copyOf(declarations.values());
  }

  /** Replaces any earlier declaration for the member, and returns whether this one is new. */
  public boolean add(LossDeclaration declaration) {
    return !declaration.equals(declarations.put(declaration.name(), declaration));
  }

  public void removeIf(Predicate<LossDeclaration> isWithdrawn) {
    declarations.values().removeIf(isWithdrawn);
  }
}
