# `import` dropped the commands after an append-only file's preamble

**Found by** an independent test of migrations from Valkey.

**How it showed.** The import of `appendonly.aof` exited with 0, with the state of its last rewrite.

**Cause.** `RdbFile` stopped at the checksum, and skipped all properties.

**Fix.** It refuses bytes after the checksum, except a transfer's delimiter, and the property `aof-base`. A file that `BGSAVE` replaces between the survey and the conversion, or lines that change after their validation, are detected by their checksums.

**Cost.** The base file is refused even if no write has followed it. Lines are read once more, for the checksum.

**Test.** `RdbConverterTest`.
