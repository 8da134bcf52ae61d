package io.rejoindb.client;

/**
 * Receives the result of one call. Exactly one method is called, once, normally on an I/O thread of
 * the client, where it must not block.
 */
public interface Callback<T> {
  void onSuccess(T result);

  void onFailure(RejoinException failure);
}
