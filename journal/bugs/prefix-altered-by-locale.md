# A non-ASCII `--prefix` selected nothing without a UTF-8 locale

Found by an independent test of the backup tools, on real processes.

**Symptom.** Without `LANG`, `export` and `restore-records` processed no key of `münchen:`, and exited with 0. `--prefix @user` took the content of the file `user`.

**Cause.** The JVM decoded the argument as ASCII, and replaced the other bytes. picocli expands argument files by default.

**Fix.** The launcher runs the backup and transfer commands in `C.UTF-8` if the locale is ASCII. A prefix with U+FFFD is refused. Argument files are off.

**Cost.** Argument files, which were undocumented, no longer work. Those commands start one more process.

**Tests.** `LauncherTest.decodesTheArgumentsOfARestoreAsUtf8WithoutALocale`, `RootCommandTest`.
