package io.rejoindb.cli.backup;

import io.rejoindb.backup.point.RestorePoint;
import io.rejoindb.backup.point.RestorePoints;
import io.rejoindb.backup.restore.BackupSource;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Option;
import picocli.CommandLine.TypeConversionException;

/** {@code --backup} and {@code --time}. */
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
final class RestorePointOptions {
  /** Selects a point, as {@code --time} says. */
  interface Selector {
    RestorePoint selectPoint(RestorePoints points) throws IOException;
  }

  @Option(
      names = "--backup",
      required = true,
      paramLabel = "DIRECTORY",
      description = "The directory of all backups and the archive, or one backup in it.")
  Path backup;

  @Option(
      names = "--time",
      converter = TimeConverter.class,
      paramLabel = "TIME",
      description =
          "Replay the archive up to this time, such as 2027-01-08T14:30:00+01:00, or to its end with"
              + " 'latest'. That is the default, unless --backup names one backup.")
  @Nullable Selector selector;

  BackupSource openSource() throws IOException {
    return BackupSource.open(backup);
  }

  RestorePoint selectPoint(BackupSource source) throws IOException {
    RestorePoints points = source.getPoints();
    return selector == null ? points.selectDefault() : selector.selectPoint(points);
  }

  static final class TimeConverter implements ITypeConverter<Selector> {
    @Override
    public Selector convert(String text) {
      if (text.strip().equalsIgnoreCase("latest")) {
        return RestorePoints::selectLatest;
      }
      try {
        Instant time =
            Instant.ofEpochMilli(
                OffsetDateTime.parse(text.strip().replace(' ', 'T')).toInstant().toEpochMilli());
        return points -> points.selectTime(time);
      } catch (DateTimeParseException | ArithmeticException _) {
        throw new TypeConversionException(
            "expected latest, or a time with its zone, such as 2027-01-08T13:30:00Z, but got \""
                + text
                + "\"");
      }
    }
  }
}
