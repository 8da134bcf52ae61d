/** The interface of the store to which a volume applies its log. */
package io.rejoindb.storage.state;
