package io.anabranch.api;

import java.util.List;

/** Who did what, newest first. */
public record AuditLog(List<Entry> entries) {
  /** One action. The time is in ISO 8601. */
  public record Entry(
      long sequence, String time, String user, String action, String subject, String detail) {}
}
