package io.rejoindb.backup.export;

import io.rejoindb.commands.namespace.Namespace;
import io.rejoindb.commands.syntax.CommandException;
import io.rejoindb.config.ConfigException;
import io.rejoindb.records.row.RecordLimits;
import io.rejoindb.records.type.collection.CollectionType;
import io.rejoindb.records.type.hash.HashType;
import io.rejoindb.records.type.registry.RdbValueReader;
import io.rejoindb.records.type.string.StringType;
import io.rejoindb.resp.HashSlots;
import io.rejoindb.resp.feed.Change;
import io.rejoindb.resp.feed.HashField;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Turns one RDB file into the lines that {@link RecordImport} reads. It never holds a whole
 * collection.
 */
public final class RdbConverter {
  private static final int MAX_LISTED_PROBLEM_COUNT = 1_000;
  private static final int PROGRESS_KEY_COUNT = 1_000_000;
  private static final int MAX_LINE_BYTES = 256 << 10;
  private static final int ELEMENT_OVERHEAD_BYTES = 16;

  /** An earlier expiry time has too few digits for a line, and has passed as well. */
  private static final long MIN_EXPIRY_TIME = 100_000_000_000L;

  private final RdbSource source;
  private final @Nullable Namespace namespace;
  private final Consumer<String> progress;

  /** By their number in the file. */
  private final BitSet omittedKeys = new BitSet();

  private final BitSet slotsWithKeys = new BitSet();
  private boolean isOfCluster;
  private long surveyedChecksum;

  /** {@code namespace} is null to keep the keys of database 0 as they are. */
  public RdbConverter(RdbSource source, @Nullable Namespace namespace, Consumer<String> progress) {
    this.source = source;
    this.namespace = namespace;
    this.progress = progress;
  }

  /** Checks the whole file, and finds the keys that do not fit. */
  public RdbSurvey surveyFile() throws IOException {
    Pass pass = new Pass("Checked", _ -> {});
    surveyedChecksum = RdbFile.readFile(source.file(), pass);
    return new RdbSurvey(
        source.name(), pass.keyCountsByType, pass.staleKeyCount, pass.problemCount, pass.problems);
  }

  /**
   * Throws if two surveyed files of a cluster have keys of one slot. No file shows which node owned
   * it, and the other one's keys are stale.
   */
  public static void checkSlotsAreDisjoint(Collection<RdbConverter> converters) {
    Map<Integer, RdbConverter> convertersBySlot = new HashMap<>();
    for (RdbConverter converter : converters) {
      for (int slot : converter.slotsWithKeys.stream().toArray()) {
        RdbConverter other =
            converter.isOfCluster ? convertersBySlot.putIfAbsent(slot, converter) : null;
        if (other != null) {
          throw new ConfigException(
              "%s and %s both have keys of slot %d, which only one node of a cluster owns; use --source, or import the owner's file first and the other one in a second command"
                  .formatted(other.source.name(), converter.source.name(), slot));
        }
      }
    }
  }

  /**
   * Writes the keys that {@link #surveyFile} has accepted to {@code target}. Its content is the
   * same in each run, so that an import can resume.
   */
  public void writeLines(Path target) throws IOException {
    try (Writer lines = Files.newBufferedWriter(target)) {
      RecordPrinter printer = new RecordPrinter(lines);
      long checksum = RdbFile.readFile(source.file(), new Pass("Converted", printer::addPart));
      if (checksum != surveyedChecksum) {
        throw new ConfigException(
            source.name() + " was replaced during the import; import a copy of it");
      }
      printer.writeLastLine();
    }
  }

  private final class Pass implements RdbFile.Visitor {
    final Map<String, Long> keyCountsByType = new TreeMap<>();
    final List<String> problems = new ArrayList<>();
    private final String verb;
    private final Consumer<Change.Write> output;
    long problemCount;
    long staleKeyCount;
    private int keyCount;

    Pass(String verb, Consumer<Change.Write> output) {
      this.verb = verb;
      this.output = output;
    }

    @Override
    public void visitKey(
        long database, byte[] key, long expiryTime, Consumer<RdbValueReader.Sink> valueReader) {
      boolean hasDatabase =
          database >= 0 && database < (namespace == null ? 1 : Namespace.DATABASE_COUNT);
      byte[] storedKey =
          namespace != null && hasDatabase ? namespace.withDatabase(database).addPrefix(key) : key;
      int slot = HashSlots.computeSlot(key);
      boolean isStale = !source.ownedSlots().contains(slot);
      PartBuilder parts =
          new PartBuilder(
              storedKey,
              expiryTime == 0 ? 0 : Math.max(MIN_EXPIRY_TIME, expiryTime),
              omittedKeys.get(keyCount) ? _ -> {} : output);
      if (!hasDatabase) {
        parts.rejectValue(
            "only --namespace has databases besides 0, and it has " + Namespace.DATABASE_COUNT);
      }
      parts.checkLength("the key", storedKey, RecordLimits.MAX_KEY_BYTES);
      valueReader.accept(parts);
      parts.flushElements();
      if (!isStale) {
        slotsWithKeys.set(slot);
      }
      if (isStale) {
        omittedKeys.set(keyCount);
        staleKeyCount++;
      } else if (parts.problem != null) {
        omittedKeys.set(keyCount);
        addProblem(
            "%s in database %d: %s".formatted(RdbFile.quoteKey(key), database, parts.problem));
      } else if (parts.typeName != null) {
        keyCountsByType.merge(parts.typeName, 1L, Long::sum);
      }
      if (++keyCount % PROGRESS_KEY_COUNT == 0) {
        progress.accept("%s %d keys of %s".formatted(verb, keyCount, source.name()));
      }
    }

    @Override
    public void visitFunctionLibrary() {
      addProblem("a library of functions");
    }

    @Override
    public void visitSlotSizes() {
      isOfCluster = true;
    }

    private void addProblem(String problem) {
      if (++problemCount <= MAX_LISTED_PROBLEM_COUNT) {
        problems.add(problem);
      }
    }
  }

  /** Checks one value against the limits, and cuts a collection into parts of a bounded size. */
  private static final class PartBuilder implements RdbValueReader.Sink {
    private final byte[] key;
    private final long expiryTime;
    private final Consumer<Change.Write> output;
    private List<HashField> elements = new ArrayList<>();
    private long elementBytes;
    private byte @Nullable [] baseKey;
    @Nullable String typeName;
    @Nullable String problem;

    PartBuilder(byte[] key, long expiryTime, Consumer<Change.Write> output) {
      this.key = key;
      this.expiryTime = expiryTime;
      this.output = output;
    }

    @Override
    public void setString(byte[] value) {
      typeName = StringType.INSTANCE.getName();
      checkLength("the string", value, RecordLimits.MAX_VALUE_BYTES);
      output.accept(Change.StringWrite.ofValue(key, 0, expiryTime, value));
    }

    @Override
    public void addElement(CollectionType type, HashField element) {
      typeName = type.getName();
      checkLength("a name or member", element.name(), type.getMaxNameBytes());
      checkLength("an element", element.value(), RecordLimits.MAX_VALUE_BYTES);
      try {
        elements.add(type.parseElement(element));
      } catch (CommandException invalid) {
        rejectValue(String.valueOf(invalid.getMessage()));
      }
      elementBytes += ELEMENT_OVERHEAD_BYTES + element.name().length + element.value().length;
      if (elementBytes >= MAX_LINE_BYTES) {
        flushElements();
      }
    }

    @Override
    public void rejectValue(String reason) {
      problem = problem == null ? reason : problem;
    }

    void checkLength(String description, byte[] bytes, int maxBytes) {
      if (bytes.length > maxBytes) {
        rejectValue(
            "%s has %d bytes, but the limit is %d".formatted(description, bytes.length, maxBytes));
      }
    }

    void flushElements() {
      if (typeName != null && !elements.isEmpty()) {
        output.accept(
            typeName.equals(HashType.INSTANCE.getName())
                ? new Change.HashWrite(key, 0, expiryTime, baseKey, elements, List.of())
                : new Change.CollectionWrite(
                    key, 0, expiryTime, baseKey, typeName, elements, List.of()));
        baseKey = key;
        elements = new ArrayList<>();
        elementBytes = 0;
      }
    }
  }
}
