# In a namespace, a script's `XREAD` returned the stored key

**Found by** an independent test of the gateway.

**Symptom.** A script passed the stream's name from `XREADGROUP` to `XACK`, which replied 0 and left the entry pending. The name was `{shop}:0:jobs` instead of `jobs`.

**Cause.** The mapper of stream replies knew the two forms that a gateway decodes. Within a replica the reply has a third, which it passed on unchanged.

**Fix.** The mapper takes that form, and fails on an unknown one. `NOGROUP` errors lose the prefix too, in scripts and at the gateway.

**Cost.** None.

**Test.** `NamespaceScriptTest` runs random commands of all types in a namespace's script, and rejects any reply or error with the prefix.
