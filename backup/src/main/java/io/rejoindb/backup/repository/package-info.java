/** The directory of numbered backups, and their manifests. Deterministic. */
package io.rejoindb.backup.repository;
