/** All that depends on which library a client uses. */
package io.rejoindb.frontend.library;
