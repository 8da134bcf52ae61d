package io.rejoindb.cli.options;

import io.rejoindb.config.ConfigException;
import java.nio.file.Path;
import java.util.regex.Pattern;

/** The paths on a command line. */
public final class PathArguments {
  private static final Pattern URL_PREFIX = Pattern.compile("\\s*\\p{Alpha}[\\p{Alnum}+.-]*://");

  private PathArguments() {}

  /** {@link Path#of} would take {@code s3://bucket} as a local directory named {@code s3:}. */
  public static Path parsePath(String text) {
    if (URL_PREFIX.matcher(text).lookingAt()) {
      throw new ConfigException(
          "expected a path in a mounted file system, but got the URL \"" + text + "\"");
    }
    return Path.of(text);
  }
}
