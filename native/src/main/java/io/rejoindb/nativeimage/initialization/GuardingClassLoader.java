package io.rejoindb.nativeimage.initialization;

import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_String;
import static java.lang.constant.ConstantDescs.CD_Throwable;
import static java.lang.constant.ConstantDescs.CD_void;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassHierarchyResolver;
import java.lang.classfile.ClassHierarchyResolver.ClassHierarchyInfo;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeTransform;
import java.lang.classfile.Label;
import java.lang.classfile.instruction.ExceptionCatch;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LabelTarget;
import java.lang.constant.ClassDesc;
import java.lang.constant.DirectMethodHandleDesc;
import java.lang.constant.MethodTypeDesc;
import java.net.URL;
import java.net.URLClassLoader;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Loads copies of classes that call {@link InitializerGuard} before each impure operation. */
final class GuardingClassLoader extends URLClassLoader {
  private static final ClassDesc GUARD = ClassDesc.of(InitializerGuard.class.getName());

  static {
    registerAsParallelCapable();
  }

  private final Map<String, Boolean> purityCache = new ConcurrentHashMap<>();
  private final ClassFile classFiles =
      ClassFile.of(
          ClassFile.DebugElementsOption.DROP_DEBUG,
          ClassFile.LineNumbersOption.DROP_LINE_NUMBERS,
          ClassFile.ClassHierarchyResolverOption.of(
              ClassHierarchyResolver.ofResourceParsing(this)
                  // An optional dependency is missing.
                  .orElse(_ -> ClassHierarchyInfo.ofClass(CD_Object))
                  .cached(ConcurrentHashMap::new)));

  GuardingClassLoader(URL[] classPath) {
    super(classPath, getPlatformClassLoader());
  }

  @Override
  protected Class<?> findClass(String name) throws ClassNotFoundException {
    if (name.equals(InitializerGuard.class.getName())) {
      return InitializerGuard.class;
    }
    try (InputStream input = getResourceAsStream(name.replace('.', '/') + ".class")) {
      if (input == null) {
        throw new ClassNotFoundException(name);
      }
      byte[] bytes =
          classFiles.transformClass(
              classFiles.parse(input.readAllBytes()),
              ClassTransform.transformingMethodBodies(
                  CodeTransform.ofStateful(GuardInserter::new)));
      return defineClass(name, bytes, 0, bytes.length);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private final class GuardInserter implements CodeTransform {
    private final Set<Label> catchBlocks = new HashSet<>();

    @Override
    public void accept(CodeBuilder code, CodeElement element) {
      switch (element) {
        case InvokeInstruction call ->
            guardOperation(code, call.owner().asSymbol(), call.name().stringValue());
        case FieldInstruction access ->
            guardOperation(code, access.owner().asSymbol(), access.name().stringValue());
        // A method reference counts as a call, because the class of its lambda is not instrumented.
        case InvokeDynamicInstruction call -> {
          for (Object argument : call.bootstrapArgs()) {
            if (argument instanceof DirectMethodHandleDesc method) {
              guardOperation(code, method.owner(), method.methodName());
            }
          }
        }
        case ExceptionCatch handler when handler.catchType().isPresent() ->
            catchBlocks.add(handler.handler());
        default -> {}
      }
      code.with(element);
      if (element instanceof LabelTarget target && catchBlocks.contains(target.label())) {
        code.dup().invokestatic(GUARD, "checkCaught", MethodTypeDesc.of(CD_void, CD_Throwable));
      }
    }

    private void guardOperation(CodeBuilder code, ClassDesc owner, String member) {
      String operation = owner.packageName() + "." + owner.displayName() + "." + member;
      if (!purityCache.computeIfAbsent(operation, PureOperations::isPure)) {
        code.loadConstant(operation)
            .invokestatic(GUARD, "checkOperation", MethodTypeDesc.of(CD_void, CD_String));
      }
    }
  }
}
