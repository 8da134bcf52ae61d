package io.rejoindb.nativeimage.initialization;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.graalvm.nativeimage.hosted.Feature;
import org.graalvm.nativeimage.hosted.RuntimeClassInitialization;
import org.graalvm.nativeimage.hosted.RuntimeSystemProperties;

/** Applies the result of {@link InitializerProbe}. Its files are in the working directory. */
public final class InitializationFeature implements Feature {
  @Override
  public void afterRegistration(AfterRegistrationAccess access) {
    try {
      configureInitialization(access.getApplicationClassPath());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Gives the executable the system properties that a JVM gets from its option files. */
  @Override
  public void beforeAnalysis(BeforeAnalysisAccess access) {
    try {
      for (String line : Files.readAllLines(Path.of("system.properties"))) {
        String[] nameAndValue = line.split("=", 2);
        RuntimeSystemProperties.register(nameAndValue[0], nameAndValue[1]);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void configureInitialization(List<Path> classPath) throws IOException {
    List<Path> jarFiles = classPath.stream().filter(Files::isRegularFile).toList();
    List<String> classNames = InitializerProbe.listClassNames(jarFiles);
    AuditedOperations audited =
        new AuditedOperations(Files.readAllLines(Path.of("audited-initializers.txt")));
    Map<String, String> reasons =
        InitializerProbe.findRunTimeClasses(jarFiles, classNames, audited);
    Files.write(
        Path.of("run-time-classes.txt"),
        reasons.entrySet().stream().map(each -> each.getKey() + ": " + each.getValue()).toList());
    // Naming a class would initialize it at once. Naming its package waits until it is reachable.
    RuntimeClassInitialization.initializeAtBuildTime(
        classNames.stream()
            .map(name -> name.substring(0, name.lastIndexOf('.')))
            .distinct()
            .toArray(String[]::new));
    reasons.forEach((name, reason) -> {
      if (audited.namesClass(name)) {
        throw new IllegalStateException("the audit of " + name + " is outdated: " + reason);
      }
      RuntimeClassInitialization.initializeAtRunTime(name);
    });
  }
}
