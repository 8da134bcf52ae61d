package io.rejoindb.consensus.status;

/**
 * The answer to an administrator's request. An accepted request completes later; poll the status.
 */
public record RequestResult(boolean accepted, String detail) {
  public static RequestResult accept(String detail) {
    return new RequestResult(true, detail);
  }

  public static RequestResult reject(String detail) {
    return new RequestResult(false, detail);
  }
}
