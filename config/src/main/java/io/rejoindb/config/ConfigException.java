package io.rejoindb.config;

import java.nio.file.Path;

/** A configuration file is unreadable or invalid. The message is complete and holds no secret. */
public sealed class ConfigException extends RuntimeException permits TemporaryConfigException {
  private static final long serialVersionUID = 1L;

  public ConfigException(String message) {
    super(message);
  }

  public ConfigException(String message, Throwable cause) {
    super(message, cause);
  }

  public static ConfigException atLine(Path file, int lineNumber, String cause) {
    return new ConfigException(file + ":" + lineNumber + ": " + cause);
  }
}
