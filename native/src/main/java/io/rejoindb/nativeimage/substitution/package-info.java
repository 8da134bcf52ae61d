/** Replacements for the methods that work differently, or not at all, without a JVM. */
package io.rejoindb.nativeimage.substitution;
