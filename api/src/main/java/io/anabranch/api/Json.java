package io.anabranch.api;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.MapperFeature;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.cfg.CoercionAction;
import com.fasterxml.jackson.databind.cfg.CoercionInputShape;
import com.fasterxml.jackson.databind.cfg.EnumFeature;
import com.fasterxml.jackson.databind.exc.MismatchedInputException;
import com.fasterxml.jackson.databind.exc.UnrecognizedPropertyException;
import com.fasterxml.jackson.databind.json.JsonMapper;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;

/** The API's JSON: names in snake case, enums in lower case, and no field for a null. */
public final class Json {
  private static final String NO_OBJECT = "it must be one JSON object";
  private static final JsonMapper MAPPER =
      JsonMapper.builder()
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .enable(EnumFeature.WRITE_ENUMS_TO_LOWERCASE)
          .enable(MapperFeature.ACCEPT_CASE_INSENSITIVE_ENUMS)
          .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .enable(DeserializationFeature.FAIL_ON_NUMBERS_FOR_ENUMS)
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT)
          // A script's unset variable must not pass for a field that was left out.
          .withCoercionConfigDefaults(config ->
              config
                  .setAcceptBlankAsEmpty(true)
                  .setCoercion(CoercionInputShape.EmptyString, CoercionAction.Fail))
          .disable(MapperFeature.AUTO_DETECT_IS_GETTERS)
          .defaultPropertyInclusion(
              JsonInclude.Value.construct(JsonInclude.Include.NON_NULL, JsonInclude.Include.ALWAYS))
          .build();

  private Json() {}

  public static String write(Object value) {
    try {
      return MAPPER.writeValueAsString(value);
    } catch (JsonProcessingException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Writes a value as UTF-8, without holding all of it. */
  public static void write(Object value, OutputStream out) {
    try {
      MAPPER.writeValue(out, value);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public static JsonNode tree(Object value) {
    return MAPPER.valueToTree(value);
  }

  /** Reads an answer. Fields that a newer server added are skipped. */
  public static <T> T readAnswer(Class<T> type, String json) throws JsonProcessingException {
    return MAPPER
        .readerFor(type)
        .without(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
        .readValue(json);
  }

  /** Reads a request. An unknown field is an error, so that a misspelt option is never ignored. */
  public static <T> T readRequest(Class<T> type, String json) {
    try {
      T request = MAPPER.readValue(json.isBlank() ? "{}" : json, type);
      if (request == null) {
        throw invalid(NO_OBJECT);
      }
      return request;
    } catch (UnrecognizedPropertyException e) {
      throw invalid("there is no field \"" + e.getPropertyName() + "\"");
    } catch (MismatchedInputException e) {
      throw invalid(
          e.getPath().isEmpty()
              ? NO_OBJECT
              : "the field \""
                  + e.getPath().getFirst().getFieldName()
                  + "\" cannot take that value");
    } catch (JsonProcessingException e) {
      throw invalid(e.getOriginalMessage());
    }
  }

  private static ApiException invalid(String reason) {
    return new ApiException(Problem.Kind.BAD_REQUEST, "invalid request body: " + reason);
  }
}
