package io.rejoindb.commands.spec;

import java.util.ArrayList;
import java.util.List;

/** Valkey's commands for what RejoinDB does not store or do. Each replies an error that says so. */
final class OutOfScopeSpecs {
  private OutOfScopeSpecs() {}

  static List<CommandSpec> createSpecs() {
    List<CommandSpec> specs = new ArrayList<>();
    addGroup(specs, "sorting commands", "sort sort_ro");
    addGroup(
        specs,
        "geospatial indexes",
        "geoadd geodist geohash geopos georadius georadiusbymember geosearch geosearchstore");
    addGroup(specs, "HyperLogLogs", "pfadd pfcount pfmerge");
    addGroup(specs, "bit fields", "bitcount bitfield bitfield_ro bitop bitpos");
    addGroup(
        specs,
        "expiring hash fields",
        """
        hexpire hexpireat hexpiretime hgetex hpersist hpexpire hpexpireat hpexpiretime hpttl hsetex
        httl\
        """);
    addGroup(specs, "migrations between servers", "migrate");
    addGroup(specs, "functions", "fcall fcall_ro");
    addGroup(
        specs,
        "index commands other than FT.CREATE, FT.SEARCH, FT.INFO, FT._LIST and FT.DROPINDEX",
        """
        ft.aggregate ft.aliasadd ft.aliasdel ft.aliasupdate ft.alter ft.config ft.cursor ft.drop
        ft.explain ft.hybrid ft.profile ft.spellcheck ft.sugadd ft.sugget ft.tagvals\
        """);
    return specs;
  }

  private static void addGroup(List<CommandSpec> specs, String group, String names) {
    for (String name : names.replace('\n', ' ').split(" ", -1)) {
      specs.add(
          CommandSpec.createBuilder(name, group, -1)
              .setKeys(ArgumentPositions.NONE)
              .addFlags(CommandFlag.OUT_OF_SCOPE)
              .build());
    }
  }
}
