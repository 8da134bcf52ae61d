package io.rejoindb.cli.backup;

import io.rejoindb.backup.RestorePoint;
import io.rejoindb.consensus.model.GroupId;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Option;
import picocli.CommandLine.TypeConversionException;

/** {@code --backup} and {@code --time}. */
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
final class RestorePointOptions {
  @Option(
      names = "--backup",
      required = true,
      paramLabel = "DIRECTORY",
      description = "One backup, or the directory of all backups to take the latest.")
  Path backup;

  @Option(
      names = "--time",
      converter = TimeConverter.class,
      paramLabel = "TIME",
      description = "Replay the archive up to this time, such as 2027-01-08T14:30:00+01:00.")
  @Nullable Instant time;

  @Option(
      names = "--no-claims-by",
      split = ",",
      paramLabel = "ID",
      description =
          "Assert that claim-slots gave these groups no slots between the end of their archives and --time.")
  List<GroupId> nonClaimants = new ArrayList<>();

  RestorePoint selectPoint() throws IOException {
    return RestorePoint.select(backup, time).withNonClaimants(nonClaimants);
  }

  static final class TimeConverter implements ITypeConverter<Instant> {
    @Override
    public Instant convert(String text) {
      try {
        return Instant.ofEpochMilli(
            OffsetDateTime.parse(text.strip().replace(' ', 'T')).toInstant().toEpochMilli());
      } catch (DateTimeParseException | ArithmeticException _) {
        throw new TypeConversionException(
            "expected a time with its zone, such as 2027-01-08T13:30:00Z, but got \""
                + text
                + "\"");
      }
    }
  }
}
