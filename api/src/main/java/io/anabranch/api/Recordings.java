package io.anabranch.api;

import java.util.List;

/**
 * What has become of a branch's history of migrations.
 *
 * @param tables those in which its tools list their migrations
 * @param recorded the statements that committed with its last merge
 * @param unrecorded the statements that no merge has carried
 * @param discarded the tables, of any kind, whose rows a reset took from the edits of that merge
 */
public record Recordings(
    List<String> tables, List<String> recorded, List<String> unrecorded, List<String> discarded) {}
