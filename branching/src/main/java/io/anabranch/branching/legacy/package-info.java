/**
 * How the releases up to 0.3.0 kept a branch's hidden keys: under a primary key of production's,
 * from which they moved whenever that changed. They called such a key a hold.
 *
 * <p>This code only replays the log entries of those releases ({@link
 * io.anabranch.branching.legacy.OldRules}), and then converts what they left ({@link
 * io.anabranch.branching.legacy.KeyConversion}). A replica must get the result that its peers got
 * before the upgrade, so nothing here may change its effect, not even to mend it.
 */
package io.anabranch.branching.legacy;
