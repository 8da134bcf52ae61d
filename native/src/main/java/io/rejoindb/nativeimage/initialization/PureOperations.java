package io.rejoindb.nativeimage.initialization;

import java.util.regex.Pattern;

/**
 * The JDK's methods and static fields whose results depend only on their arguments. An operation is
 * written {@code java.lang.Class.member}. Whatever is not listed counts as impure.
 */
final class PureOperations {
  private static final Pattern JDK_OPERATION =
      Pattern.compile("(java|javax|jdk|sun|com\\.sun)\\..*");

  private static final Pattern PURE_CLASS =
      Pattern.compile(
          """
          java\\.(
            lang\\.(Object|Record|Enum|Class|Void|Boolean|Character|Byte|Short|Integer|Long|Float|Double
              |Number|Math|String|StringBuilder|CharSequence|Comparable|Iterable|ThreadLocal
              |StackTraceElement|Throwable|invoke\\.(MethodHandles|MethodType|VarHandle)|runtime\\.\\w+)
            |[a-z.]+\\w*(Exception|Error)
            |math\\.\\w+
            |nio\\.(ByteBuffer|ByteOrder|charset\\.\\w+)
            |time\\.(Duration|temporal\\.ChronoUnit)
            |util\\.(\\w*(List|Set|Map|Queue|Deque|Iterator)|Arrays|Collections?|Comparator|Objects
              |Optional\\w*|StringJoiner|Base64|HexFormat|Locale|UUID
              |(function|regex|stream)\\.\\w+
              |concurrent\\.(Concurrent\\w+|CopyOnWrite\\w+|\\w+BlockingQueue|TimeUnit|atomic\\.\\w+|locks\\.\\w+Lock))
          )(\\$\\w+)?\\.[^.]+
          |java\\.lang\\.System\\.(arraycopy|identityHashCode|lineSeparator)
          """,
          Pattern.COMMENTS);

  /** Members of those classes that read the environment, or are random or reflective. */
  private static final Pattern IMPURE_MEMBER =
      Pattern.compile(
          """
          java\\.lang\\.(Math\\.random|Integer\\.getInteger|Long\\.getLong|Boolean\\.getBoolean
            |Class\\.(newInstance|getResource\\w*|getProtectionDomain))
          |java\\.nio\\.(ByteBuffer\\.allocateDirect|charset\\.Charset\\.defaultCharset)
          |java\\.util\\.(UUID\\.randomUUID|Collections\\.shuffle|Locale\\.[gs]etDefault)
          |.*\\.(parallel\\w*|printStackTrace)
          """,
          Pattern.COMMENTS);

  /** Netty's getters of values that it has read from the builder's process. */
  private static final Pattern IMPURE_LIBRARY_MEMBER =
      Pattern.compile(
          "io\\.netty\\.util\\.internal\\.PlatformDependent\\.(\\w*axDirectMemory|tmpdir|maybeSuperUser)");

  private PureOperations() {}

  /** Other classes than the JDK's are instrumented themselves, so a call of one is pure. */
  static boolean isPure(String operation) {
    return JDK_OPERATION.matcher(operation).matches()
        ? PURE_CLASS.matcher(operation).matches() && !IMPURE_MEMBER.matcher(operation).matches()
        : !IMPURE_LIBRARY_MEMBER.matcher(operation).matches();
  }
}
