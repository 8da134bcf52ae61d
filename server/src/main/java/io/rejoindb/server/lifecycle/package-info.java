/**
 * The life cycle of a replica or witness process. It runs on the main thread, the only one that
 * blocks for the volume's lock, for ports and for the opening and closing of the volume.
 */
package io.rejoindb.server.lifecycle;
