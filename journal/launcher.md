# The launcher builds immutable images

`./rejoindb` must build on demand while replicas run from the previous build, while other starts race
with it, and while `./mvnw verify` rewrites `target/`.

| Option | Problem |
| --- | --- |
| Run from the modules' `target/` | A rebuild or `clean` changes jars under running JVMs, and two Maven runs collide. |
| Build in `target/`, then copy the jars | Running JVMs are safe, but the Maven runs still collide. |
| Build a copy of the sources into `.build/images/HASH` (chosen) | Every build is a full one: 12 s, plus the AOT cache. |

Only the last was built. An image has the layout of the distribution archive, so one script serves both.
A running command starts its children with its own image's launcher, so that a source change in the middle
of a demo cannot mix two versions. Each JVM inherits a shared `flock` on its image, and a build deletes only
the images that it can lock exclusively.

Staleness is `find -cnewer`, not `-newer`: a file restored with an old modification time must cause a build.
Hashing the sources at each start was rejected because 2,000 starts would each read every file.

picocli inspected all 24 subcommands at every start; `--version` took 0.77 s. Only the named subcommand is
registered now (the gain was not measured by itself), and `replica` and `witness` do not load picocli.
