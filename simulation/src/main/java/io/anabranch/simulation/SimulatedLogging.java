package io.anabranch.simulation;

import java.io.IOException;
import org.jspecify.annotations.Nullable;
import org.slf4j.ILoggerFactory;
import org.slf4j.IMarkerFactory;
import org.slf4j.Marker;
import org.slf4j.event.Level;
import org.slf4j.helpers.BasicMarkerFactory;
import org.slf4j.helpers.LegacyAbstractLogger;
import org.slf4j.helpers.MessageFormatter;
import org.slf4j.helpers.NOPMDCAdapter;
import org.slf4j.spi.MDCAdapter;
import org.slf4j.spi.SLF4JServiceProvider;

/**
 * Puts log lines in a run's trace. An error that a live process logs fails the run, unless it came
 * from the disk: a retry would otherwise hide the bug behind it.
 */
public final class SimulatedLogging implements SLF4JServiceProvider {
  @Override
  public ILoggerFactory getLoggerFactory() {
    return _ -> new Tracer();
  }

  @Override
  public IMarkerFactory getMarkerFactory() {
    return new BasicMarkerFactory();
  }

  @Override
  public MDCAdapter getMDCAdapter() {
    return new NOPMDCAdapter();
  }

  @Override
  public String getRequestedApiVersion() {
    return "2.0";
  }

  @Override
  public void initialize() {}

  private static final class Tracer extends LegacyAbstractLogger {
    @Override
    protected void handleNormalizedLoggingCall(
        Level level,
        @Nullable Marker marker,
        String pattern,
        Object @Nullable [] arguments,
        @Nullable Throwable thrown) {
      World world = World.current();
      if (world != null && world.running != null && world.running.alive()) {
        world.trace(() ->
            level
                + " "
                + MessageFormatter.basicArrayFormat(pattern, arguments)
                + (thrown == null ? "" : ": " + thrown));
        if (level == Level.ERROR && !(thrown instanceof IOException) && !world.expects(pattern)) {
          world.fail(
              new AssertionError(world.running + " logged: " + pattern + ": " + thrown, thrown));
        }
      }
    }

    @Override
    protected @Nullable String getFullyQualifiedCallerName() {
      return null;
    }

    @Override
    public boolean isTraceEnabled() {
      return false;
    }

    @Override
    public boolean isDebugEnabled() {
      return true;
    }

    @Override
    public boolean isInfoEnabled() {
      return true;
    }

    @Override
    public boolean isWarnEnabled() {
      return true;
    }

    @Override
    public boolean isErrorEnabled() {
      return true;
    }
  }
}
