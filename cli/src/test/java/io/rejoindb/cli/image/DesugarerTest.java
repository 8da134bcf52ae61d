package io.rejoindb.cli.image;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.ClassFile;
import java.lang.classfile.CodeModel;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DesugarerTest {
  private static final String SAMPLE_NAME = DesugaringSample.class.getName();

  @Test
  void desugaredClassesGiveTheResultsOfTheOriginals() throws Exception {
    Class<?> desugared = new DesugaringLoader().loadClass(SAMPLE_NAME);

    Object results = ((Supplier<?>) desugared.getConstructor().newInstance()).get();

    assertThat(desugared).isNotEqualTo(DesugaringSample.class);
    assertThat(results).isEqualTo(new DesugaringSample().get());
  }

  @Test
  void keepsOnlyTheSwitchWithAConstantLabel() throws IOException {
    byte[] original = readClassFile(SAMPLE_NAME);

    assertThat(listDynamicCalls(original)).containsExactly("typeSwitch", "typeSwitch");
    assertThat(listDynamicCalls(Desugarer.desugarClass(original))).containsExactly("typeSwitch");
  }

  @Test
  void rewritesARecordInAJarAndKeepsItsTime(@TempDir Path directory) throws IOException {
    Path jarFile = directory.resolve("sample.jar");
    FileTime modifiedTime = FileTime.from(Instant.parse("2020-01-01T00:00:00Z"));
    try (FileSystem jar = FileSystems.newFileSystem(jarFile, Map.of("create", true))) {
      Files.write(jar.getPath("Pair.class"), readClassFile(DesugaringSample.Pair.class.getName()));
      Files.setLastModifiedTime(jar.getPath("Pair.class"), modifiedTime);
    }

    Desugarer.main(new String[] {jarFile.toString()});

    try (FileSystem jar = FileSystems.newFileSystem(jarFile)) {
      Path entry = jar.getPath("Pair.class");
      assertThat(listDynamicCalls(Files.readAllBytes(entry))).containsExactly("toString");
      assertThat(Files.getLastModifiedTime(entry)).isEqualTo(modifiedTime);
    }
  }

  private static List<String> listDynamicCalls(byte[] classFile) {
    return ClassFile.of().parse(classFile).methods().stream()
        .flatMap(method -> method.code().stream())
        .flatMap(CodeModel::elementStream)
        .filter(InvokeDynamicInstruction.class::isInstance)
        .map(element -> ((InvokeDynamicInstruction) element).name().stringValue())
        .toList();
  }

  private static byte[] readClassFile(String className) throws IOException {
    String resourceName = "/" + className.replace('.', '/') + ".class";
    try (InputStream input =
        requireNonNull(DesugarerTest.class.getResourceAsStream(resourceName))) {
      return input.readAllBytes();
    }
  }

  private static final class DesugaringLoader extends ClassLoader {
    @Override
    protected Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
      if (!name.startsWith(SAMPLE_NAME) || findLoadedClass(name) != null) {
        return super.loadClass(name, resolve);
      }
      try {
        byte[] classFile = Desugarer.desugarClass(readClassFile(name));
        return defineClass(name, classFile, 0, classFile.length);
      } catch (IOException failure) {
        throw new ClassNotFoundException(name, failure);
      }
    }
  }
}
