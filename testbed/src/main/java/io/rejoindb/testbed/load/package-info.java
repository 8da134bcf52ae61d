/** The load generator. {@link io.rejoindb.testbed.load.CheckedLoad} is its entry point. */
package io.rejoindb.testbed.load;
