package io.rejoindb.config;

import java.util.Objects;

/** The version of this build. */
public final class ProductVersion {
  public static final String CURRENT =
      Objects.requireNonNullElse(
          ProductVersion.class.getPackage().getImplementationVersion(), "(unpackaged)");

  private ProductVersion() {}
}
