package io.rejoindb.lua.compiler;

/**
 * The operations of the stack machine. A <em>slot</em> is an index into a function's part of the
 * stack, which holds its local variables and then its temporary values. Unless stated otherwise, an
 * operation pops its operands and pushes its result.
 */
public enum Opcode {
  CONSTANT,
  /** Drops values or pushes nils, until {@code slot} is the first free one. */
  SET_TOP,
  GET_LOCAL,
  SET_LOCAL,
  /** The {@code slot} is an index into the captured variables of the closure. */
  GET_CAPTURED,
  SET_CAPTURED,
  GET_GLOBAL,
  SET_GLOBAL,
  GET_INDEX,
  /** Indexes with the constant. */
  GET_FIELD,
  /** Pops only the value. The table is in {@code slot}, and the key in the next. */
  SET_INDEX,
  /** Replaces an object by its field that the constant names, and the object. */
  GET_METHOD,
  NEW_TABLE,
  /** Pops a key and a value into the table in {@code slot}. */
  INITIALIZE_ENTRY,
  /** Pops all values above the table in {@code slot} into it, from the index {@code operand} on. */
  INITIALIZE_ITEMS,
  ADD,
  SUBTRACT,
  MULTIPLY,
  DIVIDE,
  MODULO,
  POWER,
  NEGATE,
  NOT,
  LENGTH,
  /** Joins the values from {@code slot} on. */
  CONCATENATE,
  EQUAL,
  NOT_EQUAL,
  LESS,
  LESS_OR_EQUAL,
  GREATER,
  GREATER_OR_EQUAL,
  /** Continues at the instruction with the index {@code operand}, as all jumps do. */
  JUMP,
  JUMP_IF_FALSE,
  /** Jumps if the top value is false, and otherwise pops it. */
  AND,
  /** Jumps if the top value is true, and otherwise pops it. */
  OR,
  /** Calls the value in {@code slot} with those above it, for {@code operand} results. */
  CALL,
  TAIL_CALL,
  /** Returns the values from {@code slot} on. */
  RETURN,
  /** Pushes {@code operand} of the variable arguments. */
  VARARG,
  /** Pushes a closure of the constant, a {@link Prototype}. */
  CLOSURE,
  /** Converts the start, limit and step from {@code slot} on, and steps back once. */
  PREPARE_COUNT,
  /** Steps the counter in {@code slot}, and either pushes it or jumps out of the loop. */
  COUNT,
  /** Jumps out of the loop if the value in {@code slot} is nil, or copies it to the slot before. */
  ITERATE
}
