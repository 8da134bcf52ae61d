package io.rejoindb.config;

import java.nio.file.Path;

/** The PEM files for TLS. Their contents may be replaced while a process runs. */
public record TlsFiles(Path certificateFile, Path privateKeyFile, Path caFile) {}
