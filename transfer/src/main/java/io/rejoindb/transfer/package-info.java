/** The protocol that copies volume images and log entries between processes. */
package io.rejoindb.transfer;
