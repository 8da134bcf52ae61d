package io.rejoindb.cli.backup;

import io.rejoindb.backup.export.RdbConverter;
import io.rejoindb.backup.export.RdbSource;
import io.rejoindb.backup.export.RdbSurvey;
import io.rejoindb.backup.export.RecordImport;
import io.rejoindb.backup.export.RecordImport.Resumption;
import io.rejoindb.backup.export.ScratchDirectory;
import io.rejoindb.backup.export.WriteCounts;
import io.rejoindb.backup.valkey.ValkeySource;
import io.rejoindb.cli.options.PathArguments;
import io.rejoindb.cli.options.ReportOptions;
import io.rejoindb.client.RejoinClient;
import io.rejoindb.config.ClusterConfig;
import io.rejoindb.config.ConfigException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code rejoindb import}. */
@Command(
    name = "import",
    description = {
      "Write the records in files of JSON lines, in RDB files, or in a running Valkey or Redis, to a live cluster.",
      "It checks every line first. Run it again to resume after an interruption."
    })
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class ImportCommand implements Callable<Integer> {
  @Mixin WriteOptions write;
  @Mixin RdbOptions rdb;
  @Mixin SourceOptions sourceOptions;
  @Mixin ReportOptions report;

  @Option(
      names = "--progress-directory",
      paramLabel = "DIRECTORY",
      description =
          "Where to record the progress until the import is complete (default: the current directory).")
  Path progressDirectory = Path.of(".");

  @Option(names = "--restart", description = "Discard the progress of an interrupted import.")
  boolean restarts;

  @Option(
      names = "--keep-deleted",
      description =
          "Resume although keys that were imported no longer exist, and leave them deleted.")
  boolean keepsDeleted;

  /** For an optional parameter, picocli would hide why it is no valid path. */
  @Parameters(paramLabel = "PATH", description = "A file, or the directory of an export.")
  List<String> pathTexts = List.of();

  @Override
  public Integer call() throws IOException {
    Resumption resumption = selectResumption();
    List<Path> inputPaths = pathTexts.stream().map(PathArguments::parsePath).toList();
    ValkeySource source = sourceOptions.createSource(report::printProgress);
    if (inputPaths.isEmpty() == (source == null)) {
      throw new ConfigException("pass either PATH or --source");
    }
    try (ScratchDirectory scratch = new ScratchDirectory(progressDirectory)) {
      List<RdbSource> inputs =
          source == null
              ? inputPaths.stream().map(RdbSource::ofFile).toList()
              : source.fetchSnapshots(scratch);
      return importInputs(inputs, scratch, resumption);
    }
  }

  private int importInputs(List<RdbSource> inputs, ScratchDirectory scratch, Resumption resumption)
      throws IOException {
    Map<Path, RdbConverter> converters = rdb.createConverters(inputs, report::printProgress);
    List<RdbSurvey> surveys = new ArrayList<>();
    for (RdbConverter converter : converters.values()) {
      surveys.add(converter.surveyFile());
    }
    RdbConverter.checkSlotsAreDisjoint(converters.values());
    String summary =
        surveys.stream().map(RdbSurvey::toText).collect(Collectors.joining()).stripTrailing();
    boolean hasProblems = surveys.stream().anyMatch(survey -> survey.problemCount() > 0);
    if (rdb.isDryRun) {
      report.printReport(surveys, summary);
      return hasProblems ? 1 : 0;
    }
    summary.lines().forEach(report::printProgress);
    if (hasProblems && !rdb.skipsUnsupported) {
      throw new ConfigException("nothing was imported; pass --skip-unsupported to import the rest");
    }
    Map<Path, Path> convertedFiles = new HashMap<>();
    for (Map.Entry<Path, RdbConverter> entry : converters.entrySet()) {
      Path target = scratch.allocateFile(".jsonl");
      entry.getValue().writeLines(target);
      convertedFiles.put(entry.getKey(), target);
    }
    return importFiles(
        inputs.stream()
            .map(input -> convertedFiles.getOrDefault(input.file(), input.file()))
            .toList(),
        resumption);
  }

  private int importFiles(List<Path> files, Resumption resumption) throws IOException {
    ClusterConfig config = write.cluster.configOption.loadConfig();
    try (RejoinClient client = write.connect(config)) {
      WriteCounts counts =
          new RecordImport(
                  client,
                  config.getClusterId(),
                  progressDirectory,
                  write.createOptions(report::printProgress))
              .importFiles(files, resumption);
      report.printReport(counts, counts.toText());
      return 0;
    }
  }

  private Resumption selectResumption() {
    if (restarts && keepsDeleted) {
      throw new ConfigException("--restart and --keep-deleted exclude each other");
    }
    if (restarts) {
      return Resumption.RESTART;
    }
    return keepsDeleted ? Resumption.KEEP_DELETED : Resumption.CHECK_KEYS;
  }
}
