/** The controller against the real consensus core, on machines that die. */
package io.rejoindb.simulation.controller;
