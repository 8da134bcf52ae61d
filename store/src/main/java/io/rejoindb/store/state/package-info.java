/** What a store holds besides records: its applied position, settings and slot ownership. */
package io.rejoindb.store.state;
