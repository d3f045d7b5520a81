package io.anabranch.net;

import com.google.common.reflect.TypeToken;
import io.anabranch.base.Bytes;
import io.anabranch.base.SqlException;
import io.anabranch.base.Wire;
import io.anabranch.base.WireException;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** The caller's side of one request, which every kind of transport completes in the same way. */
public final class Call<R> {
  private static final ClassValue<Class<?>> ANSWER_TYPES =
      new ClassValue<>() {
        @Override
        protected Class<?> computeValue(Class<?> request) {
          return TypeToken.of(request)
              .resolveType(Request.class.getTypeParameters()[0])
              .getRawType();
        }
      };

  private final Class<R> answerType;
  private final @Nullable Witness witness;
  private final CompletableFuture<R> future = new CompletableFuture<>();

  @SuppressWarnings("unchecked") // The class was read from the request's own type argument.
  private Call(Request<R> request, @Nullable Witness witness) {
    this.witness = witness;
    answerType = (Class<R>) answerType(request.getClass());
  }

  /** Encodes a request and hands it to a carrier, which must end the call sooner or later. */
  public static <R> CompletableFuture<R> start(
      int group,
      Request<R> request,
      @Nullable Witness witness,
      BiConsumer<Envelope, Call<R>> carrier) {
    var call = new Call<>(request, witness);
    try {
      carrier.accept(Envelope.of(group, request, witness == null ? null : witness.latest()), call);
    } catch (SqlException tooLarge) {
      call.fail(tooLarge);
    }
    return call.future;
  }

  static Class<?> answerType(Class<?> request) {
    return ANSWER_TYPES.get(request);
  }

  public void complete(Reply reply) {
    if (witness != null && reply.mark() != null) {
      witness.saw(reply.mark());
    }
    try {
      if (reply.failed()) {
        fail(reply.failure());
      } else {
        future.complete(
            answerType == Bytes.class
                ? answerType.cast(reply.body())
                : Wire.decode(answerType, reply.body()));
      }
    } catch (WireException e) {
      fail(new CallException.OutcomeUnknown("the answer is unreadable: " + e.getMessage()));
    }
  }

  public void fail(RuntimeException failure) {
    if (failure instanceof CallException e) {
      e.markEndedCall();
    }
    future.completeExceptionally(failure);
  }
}
