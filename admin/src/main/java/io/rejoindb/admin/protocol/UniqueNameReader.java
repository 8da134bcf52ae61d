package io.rejoindb.admin.protocol;

import com.google.gson.JsonPrimitive;
import com.google.gson.stream.JsonReader;
import com.google.gson.stream.MalformedJsonException;
import java.io.IOException;
import java.io.StringReader;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.Set;

/** Refuses an object with a repeated property, of which Gson would keep the last value. */
final class UniqueNameReader extends JsonReader {
  private final Deque<Set<String>> namesOfOpenObjects = new ArrayDeque<>();

  UniqueNameReader(String text) {
    super(new StringReader(text));
  }

  @Override
  public void beginObject() throws IOException {
    super.beginObject();
    namesOfOpenObjects.push(new HashSet<>());
  }

  @Override
  public void endObject() throws IOException {
    super.endObject();
    namesOfOpenObjects.pop();
  }

  @Override
  public String nextName() throws IOException {
    String name = super.nextName();
    if (!namesOfOpenObjects.element().add(name)) {
      throw new MalformedJsonException("repeated property " + new JsonPrimitive(name));
    }
    return name;
  }
}
