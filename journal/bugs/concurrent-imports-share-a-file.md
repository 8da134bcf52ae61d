# Two imports of one RDB file shared their converted lines

**Found by** an independent test of the backup tools.

**How it showed.** Both exited with 0, and one of their namespaces was empty.

**Cause.** Temporary files were named after the source's path or address alone.

**Fix.** Each run has a locked `ScratchDirectory`, and deletes those that no run has locked. The saved progress depends on the converted content, not on that path.

**Cost.** An RDB import that 0.3.0 left interrupted starts from its first key.

**Test.** `RdbImportTest`.
