/** The decisions of the controller. This package has no thread, clock, socket or file. */
package io.rejoindb.controller.core;
