package io.rejoindb.config;

import java.nio.file.Path;
import java.util.List;
import org.tomlj.Toml;
import org.tomlj.TomlParseError;
import org.tomlj.TomlParseResult;
import org.tomlj.TomlPosition;
import org.tomlj.TomlTable;

/** Parses TOML files, and reports errors as {@code FILE:LINE: cause}. */
final class TomlFiles {
  private TomlFiles() {}

  static TomlTable parseFile(Path file) {
    TomlParseResult result = Toml.parse(TextFiles.readText(file));
    if (result.hasErrors()) {
      TomlParseError error = result.errors().getFirst();
      throw ConfigException.atLine(
          file, error.position().line(), "invalid TOML: " + error.getMessage());
    }
    return result;
  }

  static ConfigException createKeyError(
      Path file, TomlTable table, List<String> keyPath, String cause) {
    TomlPosition position = table.inputPositionOf(keyPath);
    return position == null
        ? new ConfigException(file + ": " + cause)
        : ConfigException.atLine(file, position.line(), cause);
  }
}
