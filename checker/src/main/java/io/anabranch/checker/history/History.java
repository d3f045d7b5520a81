package io.anabranch.checker.history;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.databind.json.JsonMapper;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;

/** The record of a run: a file with one event a line, in JSON. Any thread may add to it. */
public final class History implements AutoCloseable {
  private static final JsonMapper JSON =
      JsonMapper.builder()
          .registerSubtypes(Event.class.getPermittedSubclasses())
          .registerSubtypes(Row.class.getPermittedSubclasses())
          .defaultPropertyInclusion(JsonInclude.Value.ALL_NON_NULL)
          .build();
  private final Writer file;

  public History(Path path) throws IOException {
    file = Files.newBufferedWriter(path, StandardOpenOption.CREATE_NEW);
  }

  public void add(Event event) {
    try {
      String line = JSON.writeValueAsString(event) + "\n";
      synchronized (this) {
        file.write(line);
        file.flush();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public static List<Event> read(Path path) throws IOException {
    try (var events = JSON.readerFor(Event.class).<Event>readValues(path.toFile())) {
      return events.readAll();
    }
  }

  @Override
  public synchronized void close() throws IOException {
    file.close();
  }
}
