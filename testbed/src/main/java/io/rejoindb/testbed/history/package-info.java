/** The record of every request and its answer, and the file format that stores it. */
package io.rejoindb.testbed.history;
