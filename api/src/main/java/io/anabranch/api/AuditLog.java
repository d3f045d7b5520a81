package io.anabranch.api;

import java.util.List;

/** Who did what, newest first. */
public record AuditLog(List<Entry> entries) {
  public static final String LOGIN = "login";

  public static boolean isLogin(Entry entry) {
    return entry.action().equals(LOGIN);
  }

  /** One action. The time is in ISO 8601. */
  public record Entry(
      long sequence, String time, String user, String action, String subject, String detail) {}
}
