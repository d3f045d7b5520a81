package io.anabranch.api;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonMappingException;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * Reads the number by which a request names its diff or merge. Without one the request takes
 * whichever is the latest, so a field that is given must hold a number, and not a null.
 */
final class NamingNumber extends JsonDeserializer<Long> {
  @Override
  public Long deserialize(JsonParser parser, DeserializationContext context) throws IOException {
    Long number = context.readValue(parser, Long.class);
    return number == null ? getNullValue(context) : number;
  }

  @Override
  public Long getNullValue(DeserializationContext context) throws JsonMappingException {
    return context.reportInputMismatch(Long.class, "a number is needed");
  }

  @Override
  public @Nullable Object getAbsentValue(DeserializationContext context) {
    return null;
  }
}
