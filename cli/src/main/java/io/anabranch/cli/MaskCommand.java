package io.anabranch.cli;

import io.anabranch.api.ApiException;
import io.anabranch.api.MaskList;
import io.anabranch.api.Problem;
import java.util.Arrays;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** What branches show in place of personal data. */
@Command(
    name = "mask",
    addMethodSubcommands = false,
    description = "Hide columns' values on branches.")
final class MaskCommand extends Subcommand {
  @Command(name = "set", description = "Mask a column. Returns when every branch does.")
  void set(
      @Parameters(paramLabel = "TABLE.COLUMN") String column,
      @Option(
              names = "--as",
              required = true,
              paramLabel = "KIND",
              description = "One of hash, email, digits, null and clear.")
          MaskList.Kind kind) {
    int dot = column.lastIndexOf('.');
    if (dot < 0) {
      throw new ApiException(Problem.Kind.BAD_REQUEST, "name the column as TABLE.COLUMN");
    }
    print(tool.client().setMask(column.substring(0, dot), column.substring(dot + 1), kind));
  }

  @Command(name = "list", description = "List the masks, and the columns that await a review.")
  void list() {
    print(tool.client().masks());
  }

  private void print(MaskList list) {
    tool.print(
        list,
        _ ->
            Words.table(
                "TABLE,COLUMN,KIND,REVIEWED,NOTE",
                list.masks(),
                mask ->
                    Arrays.asList(
                        mask.table(),
                        mask.column(),
                        mask.kind(),
                        mask.reviewed() ? "yes" : "no",
                        mask.note())));
  }
}
