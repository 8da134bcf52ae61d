package io.rejoindb.lua.compiler;

import static io.rejoindb.lua.value.Values.NIL;

import java.util.List;

/** One operation of a {@link Prototype}. Only the compiler changes it. */
public final class Instruction {
  /** The result count of a call or of {@code ...} that keeps all values. */
  public static final int ALL_VALUES = -1;

  Opcode opcode;
  int operand;
  Object constant = NIL;
  List<Variable> operandVariables = List.of();

  private final int slot;
  private final int line;

  /** Where a value was read, for error messages. The name is empty if that is unknown. */
  public record Variable(String kind, String name) {
    static final Variable UNKNOWN = new Variable("", "");
  }

  Instruction(Opcode opcode, int slot, int line) {
    this.opcode = opcode;
    this.slot = slot;
    this.line = line;
  }

  public Opcode getOpcode() {
    return opcode;
  }

  public int getSlot() {
    return slot;
  }

  public int getOperand() {
    return operand;
  }

  public Object getConstant() {
    return constant;
  }

  public int getLine() {
    return line;
  }

  public Variable getOperandVariable(int operandIndex) {
    return operandIndex >= 0 && operandIndex < operandVariables.size()
        ? operandVariables.get(operandIndex)
        : Variable.UNKNOWN;
  }
}
