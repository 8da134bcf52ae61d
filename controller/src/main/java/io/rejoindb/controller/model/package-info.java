/** The scheduler's side of the hook contract, for the fake scheduler and the simulator. */
package io.rejoindb.controller.model;
