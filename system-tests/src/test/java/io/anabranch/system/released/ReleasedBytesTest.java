package io.anabranch.system.released;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.reflect.ClassPath;
import io.anabranch.base.Bytes;
import io.anabranch.base.Folders;
import io.anabranch.base.Wire;
import java.io.IOException;
import java.lang.reflect.Field;
import java.lang.reflect.RecordComponent;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;

/**
 * Holds every stored type to the bytes that the released versions wrote, which
 * scripts/ReleasedBytes.java samples. Each must decode to the same value and encode to the same
 * bytes. A new subtype, a new nullable field at the end and a new name all pass, but a name that is
 * still in use must keep its meaning.
 */
class ReleasedBytesTest {
  /** Today's name of each sampled type whose name has changed, both without their packages. */
  private static final Map<String, String> RENAMED =
      Map.of("SwitchRecord", "SoleSwitch", "DataFolder$Label", "FolderLabel$Label");

  /** A note of unfinished work, which is now done again without it. */
  private static final String NEVER_READ = "io.anabranch.store.build.Verifier$Moment";

  @TestFactory
  Stream<DynamicTest> readsAndWritesTheReleasedBytes() throws IOException {
    List<ClassPath.ClassInfo> classes =
        ClassPath.from(getClass().getClassLoader()).getAllClasses().stream()
            .filter(type -> type.getName().startsWith("io.anabranch."))
            .toList();
    List<JsonNode> samples = new ArrayList<>();
    for (Path release : Folders.list(Path.of("src/test/resources/released"))) {
      new ObjectMapper()
          .readerFor(JsonNode.class)
          .<JsonNode>readValues(release.resolve("bytes.jsonl").toFile())
          .readAll(samples);
    }
    return samples.stream()
        .filter(sample -> !sample.get("type").asText().equals(NEVER_READ))
        .map(sample -> {
          String type = sample.get("type").asText();
          return DynamicTest.dynamicTest(type, () -> check(find(classes, type), sample));
        });
  }

  /** A type may have moved within its module. */
  private static Class<?> find(List<ClassPath.ClassInfo> classes, String released) {
    String module = released.replaceAll("(io\\.anabranch\\.\\w+\\.).*", "$1");
    String name = released.substring(released.lastIndexOf('.') + 1);
    List<ClassPath.ClassInfo> found =
        classes.stream()
            .filter(type -> type.getName().startsWith(module))
            .filter(type -> type.getName().endsWith("." + RENAMED.getOrDefault(name, name)))
            .toList();
    assertThat(found).as("%s; if it has a new name, add that to RENAMED", released).hasSize(1);
    return found.getFirst().load();
  }

  private static <T> void check(Class<T> type, JsonNode sample)
      throws ReflectiveOperationException {
    String hex = sample.get("bytes").asText();
    T value = Wire.decode(type, Bytes.wrap(HexFormat.of().parseHex(hex)));
    assertSame(type.getSimpleName(), value, sample.get("value"));
    assertThat(hex(Wire.encode(type, value))).as("%s, encoded again", value).isEqualTo(hex);
  }

  private static void assertSame(String path, Object value, JsonNode released)
      throws ReflectiveOperationException {
    switch (value) {
      case null -> assertThat(released.isNull()).as("%s was %s", path, released).isTrue();
      case Record record -> assertSameRecord(path, record, released);
      case Map<?, ?> map ->
          assertSame(
              path, Stream.concat(map.keySet().stream(), map.values().stream()).toList(), released);
      case Collection<?> items -> {
        assertThat(items).as(path).hasSize(released.size());
        int index = 0;
        for (Object item : items) {
          assertSame(path, item, released.get(index++));
        }
      }
      case Enum<?> constant ->
          assertSameChoice(
              path,
              constant.name(),
              Stream.of(constant.getDeclaringClass().getEnumConstants()).map(Enum::name),
              released.asText());
      case Bytes bytes -> assertThat(hex(bytes)).as(path).isEqualTo(released.asText());
      default -> assertThat(value).as(path).hasToString(released.asText());
    }
  }

  private static void assertSameRecord(String path, Record record, JsonNode released)
      throws ReflectiveOperationException {
    Class<?> type = record.getClass();
    assertSameChoice(
        path,
        type.getSimpleName(),
        Stream.of(type.getInterfaces())
            .filter(Class::isSealed)
            .flatMap(sealed -> Stream.of(sealed.getPermittedSubclasses()))
            .map(Class::getSimpleName),
        released.get("").asText());
    List<String> names =
        Stream.of(type.getRecordComponents()).map(RecordComponent::getName).toList();
    List<String> releasedNames = released.propertyStream().skip(1).map(Map.Entry::getKey).toList();
    for (int i = 0; i < releasedNames.size(); i++) {
      String name = releasedNames.get(i);
      assertSameChoice(path + " field " + i, names.get(i), names.stream(), name);
      Field field = type.getDeclaredField(names.get(i));
      field.setAccessible(true);
      assertSame(path + "." + name, field.get(record), released.get(name));
    }
  }

  private static void assertSameChoice(
      String path, String name, Stream<String> namesInUse, String released) {
    if (namesInUse.anyMatch(released::equals)) {
      assertThat(name).as(path).isEqualTo(released);
    }
  }

  private static String hex(Bytes bytes) {
    return HexFormat.of().formatHex(bytes.array());
  }
}
