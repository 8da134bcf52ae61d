package io.rejoindb.cli.image;

import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_boolean;
import static java.lang.constant.ConstantDescs.CD_int;

import java.io.IOException;
import java.lang.classfile.ClassBuilder;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.Label;
import java.lang.classfile.constantpool.InvokeDynamicEntry;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDesc;
import java.lang.constant.DirectMethodHandleDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.MethodType;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.jspecify.annotations.Nullable;

/**
 * Replaces the {@code invokedynamic} instructions of pattern switches, and of records' {@code
 * equals} and {@code hashCode}, with calls of equivalent static methods. The AOT cache of JDK 25
 * does not link these call sites, and only C2 inlines their method handles. See
 * journal/start-cost.md.
 */
public final class Desugarer {
  private static final ClassFile CLASS_FILES = ClassFile.of();
  private static final ClassDesc OBJECTS = ClassDesc.of("java.util.Objects");
  private static final ClassDesc OBJECT_METHODS = ClassDesc.of("java.lang.runtime.ObjectMethods");
  private static final ClassDesc SWITCH_BOOTSTRAPS =
      ClassDesc.of("java.lang.runtime.SwitchBootstraps");
  private static final int METHOD_FLAGS =
      ClassFile.ACC_PRIVATE | ClassFile.ACC_STATIC | ClassFile.ACC_SYNTHETIC;

  private record StaticMethod(String name, MethodTypeDesc type, Consumer<CodeBuilder> body) {}

  private final ClassModel model;
  private final List<StaticMethod> addedMethods = new ArrayList<>();

  private Desugarer(ClassModel model) {
    this.model = model;
  }

  /** Rewrites {@code jarFiles}. The class path must hold copies of them, and their dependencies. */
  public static void main(String[] jarFiles) throws IOException {
    for (String jarFile : jarFiles) {
      try (FileSystem jar = FileSystems.newFileSystem(Path.of(jarFile));
          Stream<Path> entries = Files.walk(jar.getPath("/"))) {
        for (Path entry : entries.filter(path -> path.toString().endsWith(".class")).toList()) {
          // The jars' hash names the image, so equal sources must give equal jars.
          var modifiedTime = Files.getLastModifiedTime(entry);
          Files.write(entry, desugarClass(Files.readAllBytes(entry)));
          Files.setLastModifiedTime(entry, modifiedTime);
        }
      }
    }
  }

  /** Returns the rewritten class file. Throws {@link VerifyError} if that is invalid. */
  static byte[] desugarClass(byte[] classFile) {
    ClassModel model = CLASS_FILES.parse(classFile);
    if (StreamSupport.stream(model.constantPool().spliterator(), false)
        .noneMatch(entry ->
            entry instanceof InvokeDynamicEntry call
                && findBody(InvokeDynamicInstruction.of(call)) != null)) {
      return classFile;
    }
    Desugarer desugarer = new Desugarer(model);
    byte[] result =
        CLASS_FILES.transformClass(
            model,
            ClassTransform.transformingMethodBodies(desugarer::rewriteElement)
                .andThen(ClassTransform.endHandler(desugarer::addMethods)));
    List<VerifyError> errors = CLASS_FILES.verify(result);
    if (!errors.isEmpty()) {
      throw errors.getFirst();
    }
    return result;
  }

  private void rewriteElement(CodeBuilder code, CodeElement element) {
    InvokeDynamicInstruction call =
        element instanceof InvokeDynamicInstruction dynamic ? dynamic : null;
    Consumer<CodeBuilder> body = call == null ? null : findBody(call);
    if (call == null || body == null) {
      code.with(element);
      return;
    }
    String name = call.name().stringValue() + "$desugared$" + addedMethods.size();
    addedMethods.add(new StaticMethod(name, call.typeSymbol(), body));
    boolean isInterface = (model.flags().flagsMask() & ClassFile.ACC_INTERFACE) != 0;
    code.invokestatic(model.thisClass().asSymbol(), name, call.typeSymbol(), isInterface);
  }

  private void addMethods(ClassBuilder builder) {
    for (StaticMethod method : addedMethods) {
      builder.withMethodBody(method.name(), method.type(), METHOD_FLAGS, method.body());
    }
  }

  /** Returns the body of the method that replaces {@code call}, or null to keep the call. */
  private static @Nullable Consumer<CodeBuilder> findBody(InvokeDynamicInstruction call) {
    DirectMethodHandleDesc bootstrap = call.bootstrapMethod();
    List<ConstantDesc> arguments = call.bootstrapArgs();
    if (bootstrap.owner().equals(OBJECT_METHODS)) {
      // The record's class and its component names precede a getter for each field.
      List<DirectMethodHandleDesc> getters =
          arguments.stream().skip(2).map(DirectMethodHandleDesc.class::cast).toList();
      return switch (call.name().stringValue()) {
        case "equals" -> code -> emitEquals(code, (ClassDesc) arguments.getFirst(), getters);
        case "hashCode" -> code -> emitHashCode(code, getters);
        default -> null;
      };
    }
    boolean hasOnlyTypeLabels =
        bootstrap.owner().equals(SWITCH_BOOTSTRAPS)
            && bootstrap.methodName().equals("typeSwitch")
            && arguments.stream()
                .allMatch(label -> label instanceof ClassDesc type && !type.isPrimitive());
    return hasOnlyTypeLabels ? code -> emitTypeSwitch(code, arguments) : null;
  }

  /** Emits {@code boolean equals(R record, Object other)}, as {@link Record#equals} specifies. */
  private static void emitEquals(
      CodeBuilder code, ClassDesc recordClass, List<DirectMethodHandleDesc> getters) {
    Label equal = code.newLabel();
    Label unequal = code.newLabel();
    code.aload(0).aload(1).if_acmpeq(equal);
    code.aload(1).instanceOf(recordClass).ifeq(unequal);
    code.aload(1).checkcast(recordClass).astore(1);
    for (DirectMethodHandleDesc getter : getters) {
      ClassDesc type = getter.invocationType().returnType();
      code.aload(0).getfield(recordClass, getter.methodName(), type);
      code.aload(1).getfield(recordClass, getter.methodName(), type);
      if (type.isPrimitive()) {
        code.invokestatic(getWrapperClass(type), "compare", MethodTypeDesc.of(CD_int, type, type));
        code.ifne(unequal);
      } else {
        code.invokestatic(OBJECTS, "equals", MethodTypeDesc.of(CD_boolean, CD_Object, CD_Object));
        code.ifeq(unequal);
      }
    }
    code.labelBinding(equal).iconst_1().ireturn();
    code.labelBinding(unequal).iconst_0().ireturn();
  }

  /** Emits {@code int hashCode(R record)}, with the JDK's formula. */
  private static void emitHashCode(CodeBuilder code, List<DirectMethodHandleDesc> getters) {
    code.iconst_0();
    for (DirectMethodHandleDesc getter : getters) {
      ClassDesc type = getter.invocationType().returnType();
      code.bipush(31).imul().aload(0).getfield(getter.owner(), getter.methodName(), type);
      if (type.isPrimitive()) {
        code.invokestatic(getWrapperClass(type), "hashCode", MethodTypeDesc.of(CD_int, type));
      } else {
        code.invokestatic(OBJECTS, "hashCode", MethodTypeDesc.of(CD_int, CD_Object));
      }
      code.iadd();
    }
    code.ireturn();
  }

  /**
   * Emits {@code int typeSwitch(Object target, int restartIndex)}. It returns -1 for null, else the
   * index of the first matching label from {@code restartIndex} on, or the label count.
   */
  private static void emitTypeSwitch(CodeBuilder code, List<ConstantDesc> labels) {
    Label nonNull = code.newLabel();
    code.aload(0).ifnonnull(nonNull).iconst_m1().ireturn().labelBinding(nonNull);
    for (int index = 0; index < labels.size(); index++) {
      Label next = code.newLabel();
      code.iload(1).loadConstant(index).if_icmpgt(next);
      code.aload(0).instanceOf((ClassDesc) labels.get(index)).ifeq(next);
      code.loadConstant(index).ireturn().labelBinding(next);
    }
    code.loadConstant(labels.size()).ireturn();
  }

  private static ClassDesc getWrapperClass(ClassDesc primitive) {
    Class<?> type = Class.forPrimitiveName(primitive.displayName());
    return ClassDesc.of(MethodType.methodType(type).wrap().returnType().getName());
  }
}
