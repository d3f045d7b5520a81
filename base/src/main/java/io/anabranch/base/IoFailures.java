package io.anabranch.base;

import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotDirectoryException;
import java.util.Objects;

/** Puts failures of input and output into an operator's words. */
public final class IoFailures {
  private IoFailures() {}

  /** Several of Java's give only a path as their message, and the cause by their class. */
  public static String describe(IOException failure) {
    String message =
        Objects.requireNonNullElse(failure.getMessage(), failure.getClass().getSimpleName());
    return switch (failure) {
      case NoSuchFileException _ -> message + ": no such file or folder";
      case AccessDeniedException _ -> message + ": permission denied";
      case FileAlreadyExistsException _ -> message + ": it already exists";
      case NotDirectoryException _ -> message + ": it is not a folder";
      case DirectoryNotEmptyException _ -> message + ": the folder is not empty";
      default -> message;
    };
  }
}
