package io.rejoindb.admin.protocol;

import static java.util.Objects.requireNonNull;

import com.google.gson.FieldNamingPolicy;
import com.google.gson.Gson;
import com.google.gson.GsonBuilder;
import com.google.gson.Strictness;
import com.google.gson.TypeAdapter;
import com.google.gson.stream.JsonReader;
import com.google.gson.stream.JsonWriter;
import io.rejoindb.config.ClusterLayout;
import io.rejoindb.config.GroupChanges;
import io.rejoindb.config.Ports;
import io.rejoindb.config.SlotEpoch;
import io.rejoindb.consensus.model.Address;
import io.rejoindb.consensus.model.ClusterId;
import io.rejoindb.consensus.model.GenerationId;
import io.rejoindb.consensus.model.GroupFormat;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.HistoryId;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.consensus.model.ProcessId;
import io.rejoindb.consensus.model.Report;
import io.rejoindb.consensus.model.Term;
import java.io.IOException;
import java.lang.reflect.Field;
import java.time.Instant;
import java.util.Base64;
import java.util.BitSet;
import java.util.Objects;
import java.util.UUID;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** JSON with snake_case field names, in which ids, names and addresses are plain values. */
public final class Json {
  /** A layout as in a backup's manifest. That of release 0.1.0 has no {@code changes}. */
  private record LayoutFields(
      String name,
      int groupCount,
      int groupSize,
      int witnessesPerGroup,
      @Nullable GroupChanges changes) {}

  private static final Gson COMPACT =
      new GsonBuilder()
          .setFieldNamingStrategy(Json::translateName)
          .setStrictness(Strictness.STRICT)
          .serializeNulls()
          .disableHtmlEscaping()
          .registerTypeAdapter(MemberName.class, adaptText(MemberName::value, MemberName::new))
          .registerTypeAdapter(Address.class, adaptText(Address::toString, Ports::parseAddress))
          .registerTypeAdapter(Instant.class, adaptText(Instant::toString, Instant::parse))
          .registerTypeAdapter(ClusterId.class, adaptUuid(ClusterId::value, ClusterId::new))
          .registerTypeAdapter(HistoryId.class, adaptUuid(HistoryId::value, HistoryId::new))
          .registerTypeAdapter(ProcessId.class, adaptUuid(ProcessId::value, ProcessId::new))
          .registerTypeAdapter(
              GenerationId.class, adaptUuid(GenerationId::value, GenerationId::new))
          .registerTypeAdapter(
              GroupFormat.class,
              adaptNumber(GroupFormat::number, value -> new GroupFormat(Math.toIntExact(value))))
          .registerTypeAdapter(SlotEpoch.class, adaptNumber(SlotEpoch::toLong, SlotEpoch::fromLong))
          .registerTypeAdapter(
              BitSet.class,
              adaptText(
                  (BitSet bits) -> Base64.getEncoder().encodeToString(bits.toByteArray()),
                  text -> BitSet.valueOf(Base64.getDecoder().decode(text))))
          .registerTypeAdapter(Term.class, adaptNumber(Term::value, Term::new))
          .registerTypeAdapter(LogIndex.class, adaptNumber(LogIndex::value, LogIndex::new))
          .registerTypeAdapter(
              GroupId.class,
              adaptNumber(GroupId::value, value -> new GroupId(Math.toIntExact(value))))
          .registerTypeAdapter(ClusterLayout.class, new LayoutAdapter().nullSafe())
          .create();

  private Json() {}

  public static String format(Object value) {
    return COMPACT.toJson(value);
  }

  public static String formatIndented(Object value) {
    return COMPACT.newBuilder().setPrettyPrinting().create().toJson(value);
  }

  /**
   * Parses {@code text} as a {@code type}.
   *
   * @throws IllegalArgumentException if it is not one, or repeats a property
   */
  public static <T> T parse(String text, Class<T> type) {
    try (JsonReader reader = new UniqueNameReader(text)) {
      reader.setStrictness(Strictness.STRICT);
      T value = requireNonNull(COMPACT.<T>fromJson(reader, type), "the text is empty");
      var _ = reader.peek(); // Throws unless the text ends after the value.
      return value;
    } catch (IOException | RuntimeException e) {
      // Gson wraps the exception of a record's constructor in a plain RuntimeException.
      Throwable cause = Objects.requireNonNullElse(e.getCause(), e);
      String detail = String.valueOf(cause.getMessage()).lines().findFirst().orElse("");
      throw new IllegalArgumentException("invalid JSON: " + detail, e);
    }
  }

  /** Keeps the name that {@link Report#admission} has in the released status format. */
  private static String translateName(Field field) {
    return field.getDeclaringClass() == Report.class && field.getName().equals("admission")
        ? "tenure"
        : FieldNamingPolicy.LOWER_CASE_WITH_UNDERSCORES.translateName(field);
  }

  private static <T> TypeAdapter<T> adaptUuid(Function<T, UUID> unwrap, Function<UUID, T> wrap) {
    return adaptText(unwrap.andThen(UUID::toString), wrap.compose(UUID::fromString));
  }

  private static <T> TypeAdapter<T> adaptText(
      Function<T, String> format, Function<String, T> parse) {
    return new TypeAdapter<T>() {
      @Override
      public void write(JsonWriter writer, T value) throws IOException {
        writer.value(format.apply(value));
      }

      @Override
      public T read(JsonReader reader) throws IOException {
        return parse.apply(reader.nextString());
      }
    }.nullSafe();
  }

  private static <T> TypeAdapter<T> adaptNumber(ToLongFunction<T> unwrap, LongFunction<T> wrap) {
    return new TypeAdapter<T>() {
      @Override
      public void write(JsonWriter writer, T value) throws IOException {
        writer.value(unwrap.applyAsLong(value));
      }

      @Override
      public T read(JsonReader reader) throws IOException {
        return wrap.apply(reader.nextLong());
      }
    }.nullSafe();
  }

  private static final class LayoutAdapter extends TypeAdapter<ClusterLayout> {
    @Override
    public void write(JsonWriter writer, ClusterLayout layout) throws IOException {
      var fields =
          new LayoutFields(
              layout.name(),
              layout.initialGroupCount(),
              layout.groupSize(),
              layout.witnessesPerGroup(),
              layout.changes());
      COMPACT.getAdapter(LayoutFields.class).write(writer, fields);
    }

    @Override
    public ClusterLayout read(JsonReader reader) throws IOException {
      LayoutFields fields = COMPACT.getAdapter(LayoutFields.class).read(reader);
      return new ClusterLayout(
          fields.name(),
          fields.groupCount(),
          fields.groupSize(),
          fields.witnessesPerGroup(),
          Objects.requireNonNullElse(fields.changes(), GroupChanges.NONE));
    }
  }
}
