package io.rejoindb.resp;

/**
 * Bounds on the size of one request.
 *
 * @param maxArgumentBytes the maximum length of one argument
 * @param maxRequestBytes the maximum total length of all arguments
 * @param maxArgumentCount the maximum number of arguments, including the command name
 */
public record RequestLimits(int maxArgumentBytes, int maxRequestBytes, int maxArgumentCount) {
  public static final RequestLimits DEFAULT = new RequestLimits(8 << 20, 16 << 20, 1 << 17);

  /** Enough for {@code AUTH} and {@code HELLO}. */
  public static final RequestLimits UNAUTHENTICATED = new RequestLimits(16 << 10, 64 << 10, 16);
}
