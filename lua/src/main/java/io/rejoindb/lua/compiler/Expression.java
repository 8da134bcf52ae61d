package io.rejoindb.lua.compiler;

import io.rejoindb.lua.compiler.Instruction.Variable;

/** A parsed expression whose last instruction depends on how it is used. */
sealed interface Expression {
  /** Its value is on the stack. */
  Expression VALUE = new Value();

  /** Leaves exactly one value of the expression on the stack. */
  void pushValue(FunctionBuilder function);

  record Value() implements Expression {
    @Override
    public void pushValue(FunctionBuilder function) {}
  }

  /** A call or {@code ...}, whose first value goes to {@code slot}. */
  record ValueList(Instruction instruction, int slot) implements Expression {
    @Override
    public void pushValue(FunctionBuilder function) {
      pushValues(function, 1);
    }

    /** {@code count} may be {@link Instruction#ALL_VALUES}. */
    void pushValues(FunctionBuilder function, int count) {
      instruction.operand = count;
      function.setTop(slot + Math.max(count, 1));
    }
  }

  /** An expression that can be assigned. */
  sealed interface Target extends Expression {
    /** Pushes what {@link #popValue} needs below the value. */
    default Target prepareAssignment(FunctionBuilder function) {
      return this;
    }

    void popValue(FunctionBuilder function);
  }

  /** A local, captured or global variable. */
  record Named(Variable variable, Opcode getter, Opcode setter, int slot) implements Target {
    static Named resolve(FunctionBuilder function, String name) {
      int slot = function.findLocal(name);
      if (slot >= 0) {
        return new Named(new Variable("local", name), Opcode.GET_LOCAL, Opcode.SET_LOCAL, slot);
      }
      int index = function.findOrAddCapture(name);
      return index >= 0
          ? new Named(
              new Variable("upvalue", name), Opcode.GET_CAPTURED, Opcode.SET_CAPTURED, index)
          : new Named(new Variable("global", name), Opcode.GET_GLOBAL, Opcode.SET_GLOBAL, 0);
    }

    @Override
    public void pushValue(FunctionBuilder function) {
      function.emit(getter, slot, 0, 1).constant = variable.name();
      function.nameTopValue(variable);
    }

    @Override
    public void popValue(FunctionBuilder function) {
      function.emit(setter, slot, 1, 0).constant = variable.name();
    }
  }

  /** A field of the table on top of the stack. */
  record Field(String name) implements Target {
    @Override
    public void pushValue(FunctionBuilder function) {
      function.emitOperator(Opcode.GET_FIELD, 1).constant = name;
      function.nameTopValue(new Variable("field", name));
    }

    @Override
    public Target prepareAssignment(FunctionBuilder function) {
      function.emitConstant(Opcode.CONSTANT, name);
      return new Indexed(function.getTop() - 2);
    }

    @Override
    public void popValue(FunctionBuilder function) {
      throw new IllegalStateException("the assignment of " + name + " was not prepared");
    }
  }

  /** An element of the table in {@code slot}, whose key is in the next. */
  record Indexed(int slot) implements Target {
    @Override
    public void pushValue(FunctionBuilder function) {
      function.emitOperator(Opcode.GET_INDEX, 2);
      function.nameTopValue(new Variable("field", "?"));
    }

    @Override
    public void popValue(FunctionBuilder function) {
      function.emit(Opcode.SET_INDEX, slot, 1, 0).operandVariables =
          function.listVariables(slot, 1);
    }
  }
}
