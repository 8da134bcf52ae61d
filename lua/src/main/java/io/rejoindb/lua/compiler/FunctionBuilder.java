package io.rejoindb.lua.compiler;

import io.rejoindb.lua.compiler.Instruction.Variable;
import io.rejoindb.lua.value.Meter;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Collects the instructions and variables of one function, and tracks the height of its stack. */
final class FunctionBuilder {
  private static final int MAX_LOCAL_COUNT = 200;
  private static final int MAX_CAPTURE_COUNT = 60;

  /** An instruction, its constant and the names of its operands. */
  private static final int INSTRUCTION_BYTES = 80;

  final @Nullable FunctionBuilder parent;
  boolean isVariadic;

  /** The jumps out of the innermost loop, or null outside a loop. */
  @Nullable List<Instruction> breakJumps;

  private final Lexer lexer;
  private final Meter meter;
  private final List<Instruction> code = new ArrayList<>();
  private final List<String> localNames = new ArrayList<>();
  private final List<Prototype.Capture> captures = new ArrayList<>();

  /** For each slot in use, the variable from which its value was read. */
  private final List<Variable> slots = new ArrayList<>();

  private long sizeBytes = 4 * INSTRUCTION_BYTES;

  FunctionBuilder(@Nullable FunctionBuilder parent, Lexer lexer, Meter meter) {
    this.parent = parent;
    this.lexer = lexer;
    this.meter = meter;
    meter.countAllocation(sizeBytes);
  }

  /** Returns the first free slot. */
  int getTop() {
    return slots.size();
  }

  /** Declares that the instructions so far leave {@code top} as the first free slot. */
  void setTop(int top) {
    while (slots.size() > top) {
      slots.removeLast();
    }
    while (slots.size() < top) {
      slots.add(Variable.UNKNOWN);
    }
  }

  void nameTopValue(Variable variable) {
    slots.set(slots.size() - 1, variable);
  }

  List<Variable> listVariables(int startSlot, int count) {
    return List.copyOf(slots.subList(startSlot, startSlot + count));
  }

  /** Adds an instruction that pops {@code popCount} values and pushes {@code pushCount}. */
  Instruction emit(Opcode opcode, int slot, int popCount, int pushCount) {
    return emitAtLine(opcode, slot, popCount, pushCount, lexer.getPreviousLine());
  }

  /** Adds a call of the value in {@code slot} with those above it. */
  Expression.ValueList emitCall(int slot, int line) {
    List<Variable> variables = listVariables(slot, 1);
    Instruction call = emitAtLine(Opcode.CALL, slot, getTop() - slot, 0, line);
    call.operandVariables = variables;
    return new Expression.ValueList(call, slot);
  }

  private Instruction emitAtLine(Opcode opcode, int slot, int popCount, int pushCount, int line) {
    meter.countAllocation(INSTRUCTION_BYTES);
    sizeBytes += INSTRUCTION_BYTES;
    Instruction instruction = new Instruction(opcode, slot, line);
    code.add(instruction);
    setTop(getTop() - popCount);
    setTop(getTop() + pushCount);
    return instruction;
  }

  /** Adds an instruction that replaces its operands by a result, and can name them in an error. */
  Instruction emitOperator(Opcode opcode, int operandCount) {
    int slot = getTop() - operandCount;
    List<Variable> variables = listVariables(slot, operandCount);
    Instruction instruction = emit(opcode, slot, operandCount, 1);
    instruction.operandVariables = variables;
    return instruction;
  }

  void emitConstant(Opcode opcode, Object constant) {
    emit(opcode, 0, 0, 1).constant = constant;
    if (constant instanceof Prototype nested) {
      sizeBytes += nested.sizeBytes();
    }
  }

  void emitSetTop(int top) {
    emit(Opcode.SET_TOP, top, 0, 0);
    setTop(top);
  }

  void emitJumpTo(int targetIndex) {
    emit(Opcode.JUMP, 0, 0, 0).operand = targetIndex;
  }

  /** Returns the index of the next instruction. */
  int getNextIndex() {
    return code.size();
  }

  /** Makes {@code jump} continue at the next instruction. */
  void patchJump(Instruction jump) {
    jump.operand = code.size();
  }

  /** Names the slot after those of the earlier local variables. */
  void addLocal(String name) {
    checkLimit(localNames.size(), MAX_LOCAL_COUNT, "local variables");
    localNames.add(name);
  }

  /** Ends the scope of the local variables from {@code top} on, and drops their values. */
  void closeScope(int top) {
    localNames.subList(top, localNames.size()).clear();
    emitSetTop(top);
  }

  /** Returns the slot of a local variable, or -1. */
  int findLocal(String name) {
    meter.countWork((long) localNames.size() * (1 + (name.length() >> 3)));
    return localNames.lastIndexOf(name);
  }

  /** Returns the index of a variable of an enclosing function, or -1 for a global one. */
  int findOrAddCapture(String name) {
    if (parent == null) {
      return -1;
    }
    meter.countWork((long) captures.size() * (1 + (name.length() >> 3)));
    for (int index = 0; index < captures.size(); index++) {
      if (captures.get(index).name().equals(name)) {
        return index;
      }
    }
    int slot = parent.findLocal(name);
    int index = slot >= 0 ? slot : parent.findOrAddCapture(name);
    if (index < 0) {
      return -1;
    }
    checkLimit(captures.size(), MAX_CAPTURE_COUNT, "upvalues");
    meter.countAllocation(Meter.OBJECT_BYTES);
    sizeBytes += Meter.OBJECT_BYTES;
    captures.add(new Prototype.Capture(name, slot >= 0, index));
    return captures.size() - 1;
  }

  /** {@code textBytes} bounds the size of the function's strings and names. */
  Prototype build(String chunkName, int parameterCount, long textBytes) {
    emit(Opcode.RETURN, getTop(), 0, 0);
    return new Prototype(
        chunkName,
        code.toArray(Instruction[]::new),
        parameterCount,
        isVariadic,
        List.copyOf(captures),
        sizeBytes + textBytes);
  }

  private void checkLimit(int count, int maxCount, String subject) {
    if (count >= maxCount) {
      throw lexer.createError("function has more than " + maxCount + " " + subject);
    }
  }
}
