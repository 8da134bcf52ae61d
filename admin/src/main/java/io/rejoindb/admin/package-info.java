/** The client of the administration protocol, which each process serves on its HTTP port. */
package io.rejoindb.admin;
