package io.rejoindb.lua.compiler;

import static io.rejoindb.lua.value.Values.NIL;

import io.rejoindb.lua.compiler.Instruction.Variable;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Compiles the expressions of one function. */
final class ExpressionParser {
  private static final int UNARY_PRIORITY = 8;
  private static final int CONCATENATION_PRIORITY = 5;
  private static final int ITEMS_PER_INSTRUCTION = 50;
  private static final Map<String, Opcode> UNARY_OPERATORS =
      Map.of("not", Opcode.NOT, "-", Opcode.NEGATE, "#", Opcode.LENGTH);
  private static final Map<String, Object> LITERALS =
      Map.of("nil", NIL, "true", true, "false", false);
  private static final Map<String, Operator> BINARY_OPERATORS =
      Stream.of(
              new Operator("or", Opcode.OR, 1),
              new Operator("and", Opcode.AND, 2),
              new Operator("==", Opcode.EQUAL, 3),
              new Operator("~=", Opcode.NOT_EQUAL, 3),
              new Operator("<", Opcode.LESS, 3),
              new Operator("<=", Opcode.LESS_OR_EQUAL, 3),
              new Operator(">", Opcode.GREATER, 3),
              new Operator(">=", Opcode.GREATER_OR_EQUAL, 3),
              new Operator("..", Opcode.CONCATENATE, CONCATENATION_PRIORITY),
              new Operator("+", Opcode.ADD, 6),
              new Operator("-", Opcode.SUBTRACT, 6),
              new Operator("*", Opcode.MULTIPLY, 7),
              new Operator("/", Opcode.DIVIDE, 7),
              new Operator("%", Opcode.MODULO, 7),
              new Operator("^", Opcode.POWER, 10))
          .collect(Collectors.toUnmodifiableMap(Operator::symbol, operator -> operator));

  private final Lexer lexer;
  private final FunctionBuilder function;
  private final Context context;

  private record Operator(String symbol, Opcode opcode, int priority) {}

  /** What expressions need from the parser of statements. */
  interface Context {
    /** Parses the parameters and the body of a function, and pushes its closure. */
    void parseFunctionBody(boolean isMethod, int line);

    /** Adds {@code change} to the depth of the parser's recursion, and checks the limit. */
    void changeDepth(int change);
  }

  ExpressionParser(Lexer lexer, FunctionBuilder function, Context context) {
    this.lexer = lexer;
    this.function = function;
    this.context = context;
  }

  /** Pushes the first value of an expression. */
  void parseValue() {
    parseExpression(0).pushValue(function);
  }

  /** Pushes all expressions of a list but the last, and returns that. */
  Expression parseList() {
    Expression last = parseExpression(0);
    while (lexer.tryConsume(",")) {
      last.pushValue(function);
      last = parseExpression(0);
    }
    return last;
  }

  /** Pushes exactly {@code count} values of a list. */
  void parseValues(int count) {
    int top = function.getTop() + count;
    Expression last = parseList();
    if (last instanceof Expression.ValueList values && values.slot() < top) {
      values.pushValues(function, top - values.slot());
    } else {
      last.pushValue(function);
    }
    if (function.getTop() != top) {
      function.emitSetTop(top);
    }
  }

  void pushAllValues(Expression last) {
    if (last instanceof Expression.ValueList values) {
      values.pushValues(function, Instruction.ALL_VALUES);
    } else {
      last.pushValue(function);
    }
  }

  /** Parses a name or a parenthesized expression, and the indexes and calls after it. */
  Expression parseSuffixedExpression() {
    Expression expression = parsePrefix();
    while (true) {
      String kind = lexer.getToken().kind();
      switch (kind) {
        case ".", "[", ":", "(", "{", Lexer.STRING -> expression.pushValue(function);
        default -> {
          return expression;
        }
      }
      int slot = function.getTop() - 1;
      if (lexer.tryConsume(".")) {
        expression = new Expression.Field(lexer.consumeName());
      } else if (lexer.tryConsume("[")) {
        parseValue();
        lexer.consume("]");
        expression = new Expression.Indexed(slot);
      } else {
        if (lexer.tryConsume(":")) {
          String name = lexer.consumeName();
          function.emitOperator(Opcode.GET_METHOD, 1).constant = name;
          function.nameTopValue(new Variable("method", name));
          function.setTop(slot + 2);
        }
        expression = parseCall(slot);
      }
    }
  }

  /** Parses operands that are joined by operators with more than {@code minPriority}. */
  private Expression parseExpression(int minPriority) {
    context.changeDepth(1);
    Opcode unary = UNARY_OPERATORS.get(lexer.getToken().kind());
    Expression left = Expression.VALUE;
    if (unary == null) {
      left = parseOperand();
    } else {
      lexer.advance();
      parseExpression(UNARY_PRIORITY).pushValue(function);
      function.emitOperator(unary, 1);
    }
    for (Operator operator;
        (operator = BINARY_OPERATORS.get(lexer.getToken().kind())) != null
            && operator.priority > minPriority; ) {
      left.pushValue(function);
      lexer.advance();
      parseRightOperand(operator);
      left = Expression.VALUE;
    }
    context.changeDepth(-1);
    return left;
  }

  private void parseRightOperand(Operator operator) {
    Opcode opcode = operator.opcode;
    if (opcode == Opcode.AND || opcode == Opcode.OR) {
      Instruction jump = function.emit(opcode, 0, 1, 0);
      parseExpression(operator.priority).pushValue(function);
      function.nameTopValue(Variable.UNKNOWN);
      function.patchJump(jump);
      return;
    }
    int slot = function.getTop() - 1;
    do {
      parseExpression(operator.priority - (opcode == Opcode.POWER ? 1 : 0)).pushValue(function);
    } while (opcode == Opcode.CONCATENATE && lexer.tryConsume(".."));
    function.emitOperator(opcode, function.getTop() - slot);
  }

  private Expression parseOperand() {
    Lexer.Token token = lexer.getToken();
    switch (token.kind()) {
      case Lexer.NUMBER, Lexer.STRING, "nil", "true", "false" ->
          function.emitConstant(
              Opcode.CONSTANT, LITERALS.getOrDefault(token.kind(), lexer.advance()));
      case "{" -> parseTable();
      case "function" -> {
        lexer.advance();
        context.parseFunctionBody(false, token.line());
      }
      case "..." -> {
        if (!function.isVariadic) {
          throw lexer.createSyntaxError("cannot use '...' outside a vararg function");
        }
        lexer.advance();
        return new Expression.ValueList(function.emit(Opcode.VARARG, 0, 0, 0), function.getTop());
      }
      default -> {
        return parseSuffixedExpression();
      }
    }
    return Expression.VALUE;
  }

  private Expression parsePrefix() {
    if (lexer.isAt(Lexer.NAME)) {
      return Expression.Named.resolve(function, lexer.consumeName());
    }
    int line = lexer.getToken().line();
    if (!lexer.tryConsume("(")) {
      throw lexer.createSyntaxError("unexpected symbol");
    }
    parseValue();
    lexer.consumeClosing(")", "(", line);
    return Expression.VALUE;
  }

  private Expression parseCall(int slot) {
    int line = lexer.getToken().line();
    if (lexer.isAt("(")) {
      if (line != lexer.getPreviousLine()) {
        throw lexer.createSyntaxError("ambiguous syntax (function call x new statement)");
      }
      lexer.advance();
      if (!lexer.isAt(")")) {
        pushAllValues(parseList());
      }
      lexer.consumeClosing(")", "(", line);
    } else if (lexer.isAt("{") || lexer.isAt(Lexer.STRING)) {
      parseOperand().pushValue(function);
    } else {
      throw lexer.createSyntaxError("function arguments expected");
    }
    return function.emitCall(slot, line);
  }

  private void parseTable() {
    int line = lexer.getToken().line();
    int slot = function.getTop();
    lexer.advance();
    function.emit(Opcode.NEW_TABLE, 0, 0, 1);
    int firstIndex = 1;
    Expression lastItem = Expression.VALUE;
    while (!lexer.isAt("}")) {
      lastItem.pushValue(function);
      lastItem = Expression.VALUE;
      if (function.getTop() - slot > ITEMS_PER_INSTRUCTION) {
        emitItems(slot, firstIndex);
        firstIndex += ITEMS_PER_INSTRUCTION;
      }
      if (lexer.isAt("[") || (lexer.isAt(Lexer.NAME) && lexer.isNext("="))) {
        parseEntry(slot);
      } else {
        lastItem = parseExpression(0);
      }
      if (!lexer.tryConsume(",") && !lexer.tryConsume(";")) {
        break;
      }
    }
    lexer.consumeClosing("}", "{", line);
    pushAllValues(lastItem);
    emitItems(slot, firstIndex);
  }

  private void parseEntry(int tableSlot) {
    if (lexer.tryConsume("[")) {
      parseValue();
      lexer.consume("]");
    } else {
      function.emitConstant(Opcode.CONSTANT, lexer.consumeName());
    }
    lexer.consume("=");
    parseValue();
    function.emit(Opcode.INITIALIZE_ENTRY, tableSlot, 2, 0);
  }

  private void emitItems(int tableSlot, int firstIndex) {
    int itemCount = function.getTop() - tableSlot - 1;
    if (itemCount > 0) {
      function.emit(Opcode.INITIALIZE_ITEMS, tableSlot, itemCount, 0).operand = firstIndex;
    }
  }
}
