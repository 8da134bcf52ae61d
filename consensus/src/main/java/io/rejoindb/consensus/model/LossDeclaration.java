package io.rejoindb.consensus.model;

/** An operator's statement that {@code generation} of member {@code name} will not come back. */
public record LossDeclaration(MemberName name, Generation generation) {}
