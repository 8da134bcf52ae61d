package io.rejoindb.config;

/** A file, host name or address is unusable now, but may become usable without an operator. */
public final class TemporaryConfigException extends ConfigException {
  private static final long serialVersionUID = 1L;

  public TemporaryConfigException(String message) {
    super(message);
  }

  public TemporaryConfigException(String message, Throwable cause) {
    super(message, cause);
  }
}
