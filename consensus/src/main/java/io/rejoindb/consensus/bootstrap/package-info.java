/** Rule 6: a group is created only by {@code init}, and only once. */
package io.rejoindb.consensus.bootstrap;
