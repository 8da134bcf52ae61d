package io.rejoindb.nativeimage.substitution;

import com.oracle.svm.core.annotate.Substitute;
import com.oracle.svm.core.annotate.TargetClass;

/**
 * Makes SIGTERM and SIGINT exit with 0 until a server has added its shutdown hook, which then
 * chooses the code. The JDK would exit with 128 plus the signal's number.
 */
@TargetClass(className = "java.lang.Terminator$1")
final class TerminatorSubstitution {
  @Substitute
  public void handle(SignalAlias signal) {
    Runtime.getRuntime().exit(0);
  }

  @TargetClass(className = "jdk.internal.misc.Signal")
  static final class SignalAlias {}
}
