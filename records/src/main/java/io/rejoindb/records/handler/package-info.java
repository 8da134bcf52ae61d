/** What the handlers of all commands share: their registration, options and replies. */
package io.rejoindb.records.handler;
