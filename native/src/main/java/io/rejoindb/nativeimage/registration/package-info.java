/** Tells the builder what reflection and native libraries look up at run time. */
package io.rejoindb.nativeimage.registration;
