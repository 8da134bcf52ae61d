package io.rejoindb.lua.compiler;

import io.rejoindb.lua.value.Meter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Compiles a chunk. An instance parses the statements of one function. */
public final class Compiler {
  /** Half that of the reference implementation: a level takes up to 2 KiB of the Java stack. */
  private static final int MAX_DEPTH = 100;

  private static final Set<String> BLOCK_ENDS = Set.of("end", "else", "elseif", "until", Lexer.END);

  private final Lexer lexer;
  private final String chunkName;
  private final Meter meter;
  private final FunctionBuilder function;
  private final ExpressionParser expressions;
  private int depth;

  private Compiler(Lexer lexer, String chunkName, Meter meter, @Nullable Compiler parent) {
    this.lexer = lexer;
    this.chunkName = chunkName;
    this.meter = meter;
    depth = parent == null ? 0 : parent.depth;
    function = new FunctionBuilder(parent == null ? null : parent.function, lexer, meter);
    expressions =
        new ExpressionParser(
            lexer,
            function,
            new ExpressionParser.Context() {
              @Override
              public void parseFunctionBody(boolean isMethod, int line) {
                parseFunction(isMethod, line);
              }

              @Override
              public void changeDepth(int change) {
                addDepth(change);
              }
            });
  }

  /**
   * Compiles {@code source}, which has one character for each byte.
   *
   * @param chunkName starts the position in error messages
   * @throws LuaError for a syntax error
   */
  public static Prototype compileChunk(String source, String chunkName, Meter meter) {
    Compiler compiler = new Compiler(new Lexer(source, chunkName, meter), chunkName, meter, null);
    compiler.function.isVariadic = true;
    compiler.parseStatements();
    compiler.lexer.consume(Lexer.END);
    return compiler.function.build(chunkName, 0, source.length());
  }

  private void addDepth(int change) {
    depth += change;
    if (depth > MAX_DEPTH) {
      throw lexer.createError("chunk has too many syntax levels");
    }
    meter.checkNesting(2 * depth);
  }

  private boolean isAtBlockEnd() {
    return BLOCK_ENDS.contains(lexer.getToken().kind());
  }

  private void parseStatements() {
    addDepth(1);
    for (boolean isLast = false; !isLast && !isAtBlockEnd(); ) {
      isLast = lexer.isAt("return") || lexer.isAt("break");
      parseStatement();
      lexer.tryConsume(";");
    }
    addDepth(-1);
  }

  private void parseBlock() {
    int top = function.getTop();
    parseStatements();
    if (function.getTop() > top) {
      function.closeScope(top);
    }
  }

  private void parseStatement() {
    int line = lexer.getToken().line();
    if (lexer.tryConsume("if")) {
      parseIf(line);
    } else if (lexer.isAt("while") || lexer.isAt("repeat") || lexer.isAt("for")) {
      parseLoop(line);
    } else if (lexer.tryConsume("do")) {
      parseBlock();
      lexer.consumeClosing("end", "do", line);
    } else if (lexer.tryConsume("function")) {
      parseFunctionStatement(line);
    } else if (lexer.tryConsume("local")) {
      parseLocal(line);
    } else if (lexer.tryConsume("return")) {
      parseReturn();
    } else if (lexer.tryConsume("break")) {
      if (function.breakJumps == null) {
        throw lexer.createSyntaxError("no loop to break");
      }
      function.breakJumps.add(function.emit(Opcode.JUMP, 0, 0, 0));
    } else {
      parseCallOrAssignment();
    }
  }

  private Instruction parseCondition() {
    expressions.parseValue();
    return function.emit(Opcode.JUMP_IF_FALSE, 0, 1, 0);
  }

  private void parseIf(int line) {
    List<Instruction> exitJumps = new ArrayList<>();
    do {
      Instruction skipJump = parseCondition();
      lexer.consume("then");
      parseBlock();
      if (!lexer.isAt("end")) {
        exitJumps.add(function.emit(Opcode.JUMP, 0, 0, 0));
      }
      function.patchJump(skipJump);
    } while (lexer.tryConsume("elseif"));
    if (lexer.tryConsume("else")) {
      parseBlock();
    }
    lexer.consumeClosing("end", "if", line);
    exitJumps.forEach(function::patchJump);
  }

  private void parseLoop(int line) {
    List<Instruction> outerJumps = function.breakJumps;
    List<Instruction> exitJumps = new ArrayList<>();
    function.breakJumps = exitJumps;
    int top = function.getTop();
    String keyword = (String) lexer.advance();
    if (keyword.equals("repeat")) {
      int startIndex = function.getNextIndex();
      function.emitSetTop(top);
      parseStatements();
      lexer.consumeClosing("until", keyword, line);
      parseCondition().operand = startIndex;
    } else {
      List<String> names = keyword.equals("for") ? parseNames() : List.of();
      boolean isNumeric = names.size() == 1 && lexer.tryConsume("=");
      if (!names.isEmpty()) {
        parseLoopState(isNumeric, names.size());
      }
      int startIndex = function.getNextIndex();
      int bodyTop = function.getTop();
      exitJumps.add(
          names.isEmpty()
              ? parseCondition()
              : isNumeric
                  ? function.emit(Opcode.COUNT, top, 0, 1)
                  : emitIteration(top, names.size(), line));
      names.forEach(function::addLocal);
      lexer.consume("do");
      parseStatements();
      function.closeScope(bodyTop);
      function.emitJumpTo(startIndex);
      lexer.consumeClosing("end", keyword, line);
    }
    exitJumps.forEach(function::patchJump);
    function.closeScope(top);
    function.breakJumps = outerJumps;
  }

  /** Pushes the three hidden variables of a {@code for} loop. */
  private void parseLoopState(boolean isNumeric, int nameCount) {
    int slot = function.getTop();
    if (isNumeric) {
      expressions.parseValue();
      lexer.consume(",");
      expressions.parseValue();
      if (lexer.tryConsume(",")) {
        expressions.parseValue();
      } else {
        function.emitConstant(Opcode.CONSTANT, 1.0);
      }
      function.emit(Opcode.PREPARE_COUNT, slot, 0, 0);
    } else {
      if (nameCount == 1 && !lexer.isAt("in")) {
        throw lexer.createSyntaxError("'=' or 'in' expected");
      }
      lexer.consume("in");
      expressions.parseValues(3);
    }
    Collections.nCopies(3, "(for state)").forEach(function::addLocal);
  }

  private Instruction emitIteration(int slot, int nameCount, int line) {
    for (int offset = 0; offset < 3; offset++) {
      function.emit(Opcode.GET_LOCAL, slot + offset, 0, 1);
    }
    function.emitCall(slot + 3, line).pushValues(function, nameCount);
    return function.emit(Opcode.ITERATE, slot + 3, 0, 0);
  }

  private List<String> parseNames() {
    List<String> names = new ArrayList<>();
    do {
      names.add(lexer.consumeName());
    } while (lexer.tryConsume(","));
    return names;
  }

  private void parseFunctionStatement(int line) {
    int top = function.getTop();
    Expression.Target target = Expression.Named.resolve(function, lexer.consumeName());
    boolean isMethod = false;
    while (!isMethod && (lexer.isAt(".") || lexer.isAt(":"))) {
      isMethod = lexer.isAt(":");
      lexer.advance();
      target.pushValue(function);
      target = new Expression.Field(lexer.consumeName());
    }
    target = target.prepareAssignment(function);
    parseFunction(isMethod, line);
    target.popValue(function);
    function.emitSetTop(top);
  }

  private void parseFunction(boolean isMethod, int line) {
    Compiler nested = new Compiler(lexer, chunkName, meter, this);
    function.emitConstant(Opcode.CLOSURE, nested.parseParametersAndBody(isMethod, line));
  }

  private Prototype parseParametersAndBody(boolean isMethod, int line) {
    if (isMethod) {
      addParameter("self");
    }
    lexer.consume("(");
    if (!lexer.isAt(")")) {
      do {
        function.isVariadic = lexer.tryConsume("...");
        if (lexer.isAt(Lexer.NAME) && !function.isVariadic) {
          addParameter(lexer.consumeName());
        } else if (!function.isVariadic) {
          throw lexer.createSyntaxError("<name> or '...' expected");
        }
      } while (!function.isVariadic && lexer.tryConsume(","));
    }
    lexer.consume(")");
    int parameterCount = function.getTop();
    parseStatements();
    lexer.consumeClosing("end", "function", line);
    return function.build(chunkName, parameterCount, 0);
  }

  private void addParameter(String name) {
    function.addLocal(name);
    function.setTop(function.getTop() + 1);
  }

  private void parseLocal(int line) {
    int slot = function.getTop();
    if (lexer.tryConsume("function")) {
      function.addLocal(lexer.consumeName());
      function.emitSetTop(slot + 1);
      parseFunction(false, line);
      function.emit(Opcode.SET_LOCAL, slot, 1, 0);
      return;
    }
    List<String> names = parseNames();
    if (lexer.tryConsume("=")) {
      expressions.parseValues(names.size());
    } else {
      function.emitSetTop(slot + names.size());
    }
    names.forEach(function::addLocal);
  }

  private void parseReturn() {
    int slot = function.getTop();
    if (!isAtBlockEnd() && !lexer.isAt(";")) {
      Expression last = expressions.parseList();
      expressions.pushAllValues(last);
      if (last instanceof Expression.ValueList(Instruction call, int callSlot)
          && callSlot == slot
          && call.opcode == Opcode.CALL) {
        call.opcode = Opcode.TAIL_CALL;
      }
    }
    function.emit(Opcode.RETURN, slot, function.getTop() - slot, 0);
  }

  private void parseCallOrAssignment() {
    int top = function.getTop();
    Expression expression = expressions.parseSuffixedExpression();
    if (expression instanceof Expression.ValueList) {
      // A call keeps no result unless its use asks for one.
      return;
    }
    List<Expression.Target> targets = new ArrayList<>();
    while (true) {
      if (!(expression instanceof Expression.Target target)) {
        throw lexer.createSyntaxError("syntax error");
      }
      targets.add(target.prepareAssignment(function));
      if (!lexer.tryConsume(",")) {
        break;
      }
      expression = expressions.parseSuffixedExpression();
    }
    lexer.consume("=");
    expressions.parseValues(targets.size());
    targets.reversed().forEach(target -> target.popValue(function));
    if (function.getTop() > top) {
      function.emitSetTop(top);
    }
  }
}
