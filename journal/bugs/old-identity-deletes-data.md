# A start deleted the volume's only data directory

**Found by** an independent test of the operator's tools.

**How it showed.** A file-by-file copy had identity files from before a snapshot installation, and `data-2` from after it. The start logged
that it set `data-1` aside, and replaced `data-2` by an empty directory.

**Cause.** Setting `data-N` aside names `data-(N+1)` as the next directory, and its creation deleted whatever had that name as the remains of a
transfer. Twins: a lower `data-*` was deleted as replaced, and an identity from before `data-N` was complete made the start delete `data-N`.
A rename onto an existing `set-aside-N` failed at every start.

**Fix.** Before it creates a data directory, `VolumeRoot` renames every `data-*`, with a suffix if the name is in use. It deletes only an
interrupted creation, which has no store file and no log entry.

Renaming that one too was simpler, but a start on a full disk would have left one directory per attempt. Skipping to the highest number plus one
did not cover the identity from before the creation.

**Cost.** A partly received snapshot is now set aside with the data, and takes space until an operator deletes it.

**Tests.** `DamagedVolumeTest`: `aDataDirectoryThatTheIdentityDoesNotNameIsSetAside` and the two after it.
