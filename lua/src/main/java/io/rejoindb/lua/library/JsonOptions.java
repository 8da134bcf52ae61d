package io.rejoindb.lua.library;

import io.rejoindb.lua.value.NumberText;

/** The settings of {@code cjson}. They last for one run, or belong to a result of {@code new}. */
final class JsonOptions {
  private static final int DEFAULT_MAX_DEPTH = 1000;

  int maxEncodedDepth = DEFAULT_MAX_DEPTH;
  int maxDecodedDepth = DEFAULT_MAX_DEPTH;
  int numberPrecision = NumberText.DEFAULT_PRECISION;
  boolean convertsSparseArrays;
  int sparseRatio = 2;
  int safeArrayLength = 10;
  boolean encodesInvalidNumbers;
  boolean encodesInvalidNumbersAsNull;
  boolean decodesInvalidNumbers = true;
  boolean keepsBuffer = true;
}
