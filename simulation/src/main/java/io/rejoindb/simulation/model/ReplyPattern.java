package io.rejoindb.simulation.model;

import io.rejoindb.resp.Reply;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The replies that the model allows for a command. */
public interface ReplyPattern {
  ReplyPattern OK = new Exact(Reply.OK);
  ReplyPattern NULL = new Exact(Reply.NULL);

  /**
   * Returns whether {@code reply} is allowed, and adds the values that it implies to {@code
   * bindings}.
   */
  boolean matches(Reply reply, Map<Variable, Long> bindings);

  static ReplyPattern ofInteger(long value) {
    return new Exact(Reply.integer(value));
  }

  static ReplyPattern ofText(@Nullable String text) {
    return text == null ? NULL : new Text(text);
  }

  static ReplyPattern ofElements(ReplyPattern... elements) {
    return new Elements(List.of(elements));
  }

  /** One reply. */
  record Exact(Reply expected) implements ReplyPattern {
    @Override
    public boolean matches(Reply reply, Map<Variable, Long> bindings) {
      return expected.equals(reply);
    }
  }

  /** A bulk string. */
  record Text(String text) implements ReplyPattern {
    @Override
    public boolean matches(Reply reply, Map<Variable, Long> bindings) {
      return reply instanceof Reply.Bulk bulk
          && bulk.length() == text.length()
          && bulk.toText().equals(text);
    }
  }

  /** Any error whose first word is {@code code}. */
  record ErrorCode(String code) implements ReplyPattern {
    @Override
    public boolean matches(Reply reply, Map<Variable, Long> bindings) {
      return reply instanceof Reply.SimpleError error && error.code().equals(code);
    }
  }

  /** An array. */
  record Elements(List<ReplyPattern> elements) implements ReplyPattern {
    @Override
    public boolean matches(Reply reply, Map<Variable, Long> bindings) {
      return reply instanceof Reply.Array(List<Reply> actual)
          && actual.size() == elements.size()
          && IntStream.range(0, actual.size())
              .allMatch(index -> elements.get(index).matches(actual.get(index), bindings));
    }
  }

  /** A map with these fields, in any order. */
  record Fields(Map<String, String> fields) implements ReplyPattern {
    @Override
    public boolean matches(Reply reply, Map<Variable, Long> bindings) {
      if (!(reply instanceof Reply.Map(List<Reply> actual))) {
        return false;
      }
      Map<String, String> remainingFields = new HashMap<>(fields);
      for (int index = 0; index < actual.size(); index += 2) {
        if (!(actual.get(index) instanceof Reply.Bulk name
            && actual.get(index + 1) instanceof Reply.Bulk value
            && remainingFields.remove(name.toText(), value.toText()))) {
          return false;
        }
      }
      return remainingFields.isEmpty();
    }
  }

  /** Any of {@code alternatives}, which must differ before their first variable. */
  record AnyOf(List<ReplyPattern> alternatives) implements ReplyPattern {
    @Override
    public boolean matches(Reply reply, Map<Variable, Long> bindings) {
      return alternatives.stream().anyMatch(alternative -> alternative.matches(reply, bindings));
    }
  }
}
