package io.rejoindb.commands.syntax;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.regex.Pattern;

/** How the name of a namespace appears in stored keys and channels. */
public final class NamespaceSyntax {
  /** No character of it has a meaning in a glob pattern or a hash tag. */
  public static final Pattern NAME = Pattern.compile("[A-Za-z0-9_.-]{1,64}");

  private static final Pattern CHANNEL_PREFIX = Pattern.compile("\\{" + NAME + "}:0:");

  private NamespaceSyntax() {}

  /** Returns whether {@code channel} is the stored form of a namespace's channel. */
  public static boolean isStoredChannel(byte[] channel) {
    return channel.length > 0
        && channel[0] == '{'
        && CHANNEL_PREFIX.matcher(new String(channel, US_ASCII)).lookingAt();
  }
}
