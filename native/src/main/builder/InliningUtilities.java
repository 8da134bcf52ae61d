package com.oracle.svm.hosted.code;

import java.util.List;
import jdk.graal.compiler.graph.Node;
import jdk.graal.compiler.graph.NodeFlood;
import jdk.graal.compiler.nodes.AbstractBeginNode;
import jdk.graal.compiler.nodes.AbstractEndNode;
import jdk.graal.compiler.nodes.FrameState;
import jdk.graal.compiler.nodes.Invoke;
import jdk.graal.compiler.nodes.ParameterNode;
import jdk.graal.compiler.nodes.ReturnNode;
import jdk.graal.compiler.nodes.StructuredGraph;
import jdk.graal.compiler.nodes.spi.ValueProxy;

/**
 * Replaces the builder's rule for the methods that are inlined everywhere. That rule counts every
 * node, although most nodes of an accessor belong to checks that only throw.
 */
public final class InliningUtilities {
  /** The classes that requests use. Inlining others would only enlarge the executable. */
  private static final List<String> HOT_PREFIXES =
      List.of(
          "io.rejoindb.", "io.netty.buffer.", "io.netty.channel.", "io.netty.util.", "java.nio.",
          "java.util.", "java.lang.", "jdk.internal.misc.", "jdk.internal.util.", "sun.misc.",
          "com.oracle.svm.");

  public static boolean isTrivialMethod(StructuredGraph graph) {
    int nodeCount = graph.getNodes().filter(InliningUtilities::isOperation).count();
    int callCount = graph.getNodes().filter(node -> node instanceof Invoke).count();
    if (callCount == 0 ? nodeCount <= 40 : callCount == 1 && nodeCount <= 20) {
      return true;
    }
    String className = graph.method().getDeclaringClass().toJavaName();
    if (HOT_PREFIXES.stream().noneMatch(className::startsWith)
        || graph.getNodes(ReturnNode.TYPE).isEmpty()) {
      return false;
    }
    return (callCount == 0 ? nodeCount <= 120 : callCount <= 2 && nodeCount <= 60)
        || (nodeCount <= 200 && !graph.hasLoops() && hasShortReturningPaths(graph));
  }

  private static boolean isOperation(Node node) {
    return !(node instanceof ParameterNode
        || node instanceof ValueProxy
        || node instanceof FrameState);
  }

  /** Counts only the control flow from which a return is reachable. */
  private static boolean hasShortReturningPaths(StructuredGraph graph) {
    int nodeCount = 0;
    int callCount = 0;
    NodeFlood reachable = graph.createNodeFlood();
    reachable.addAll(graph.getNodes(ReturnNode.TYPE));
    for (Node node : reachable) {
      reachable.addAll(node.cfgPredecessors());
      nodeCount += node instanceof AbstractBeginNode || node instanceof AbstractEndNode ? 0 : 1;
      callCount += node instanceof Invoke ? 1 : 0;
    }
    return callCount == 0 ? nodeCount <= 32 : callCount == 1 && nodeCount <= 16;
  }
}
