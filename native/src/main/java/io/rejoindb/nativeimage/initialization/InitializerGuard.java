package io.rejoindb.nativeimage.initialization;

import java.lang.StackWalker.StackFrame;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Aborts the static initializers on the stack of a class that attempts an impure operation. */
public final class InitializerGuard {
  static final ScopedValue<AuditedOperations> AUDITED = ScopedValue.newInstance();

  private static final String VERB = " uses the impure ";

  /** The second form is what the JVM throws for each later use of a rejected class. */
  private static final Pattern REJECTION_MESSAGE =
      Pattern.compile("\\S+" + VERB + "\\S+|Could not initialize class \\S+");

  private InitializerGuard() {}

  /** Instrumented code calls this before the impure {@code operation}. */
  public static void checkOperation(String operation) {
    List<StackFrame> frames = StackWalker.getInstance().walk(stack -> stack.skip(1).toList());
    String caller = frames.getFirst().getClassName();
    String initializer =
        frames.stream()
            .filter(InitializerGuard::isInitializer)
            .findFirst()
            .orElseThrow()
            .getClassName();
    AuditedOperations audited = AUDITED.get();
    if (!audited.allowsOperation(caller, operation)
        && !audited.allowsOperation(initializer, operation)) {
      throw new LinkageError(initializer + VERB + operation);
    }
  }

  /** Instrumented code calls this in each catch block, so that none can swallow a rejection. */
  public static void checkCaught(Throwable caught) {
    String reason = findReason(caught);
    if (reason != null) {
      throw new LinkageError(reason, caught);
    }
  }

  /** Returns why {@code failure} was thrown, or null unless a rejection caused it. */
  static @Nullable String findReason(Throwable failure) {
    for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
      Matcher rejection = REJECTION_MESSAGE.matcher(String.valueOf(cause.getMessage()));
      if (rejection.find()) {
        return rejection.group();
      }
      // The method's library may have been loaded by the time that a process runs this code.
      if (cause instanceof UnsatisfiedLinkError) {
        return cause.toString();
      }
    }
    return null;
  }

  private static boolean isInitializer(StackFrame frame) {
    return frame.getMethodName().equals("<clinit>");
  }
}
