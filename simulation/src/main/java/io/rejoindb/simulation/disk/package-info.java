/** An in-memory file system that loses, tears and corrupts what POSIX allows it to. */
package io.rejoindb.simulation.disk;
