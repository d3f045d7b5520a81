# A high sequence gave a branch production's values

Found by independent model-run testing of 70dcf0bd. With `AS int START 2025000001`, or a `bigint` identity from 10^16, a branch and production drew the same ids, and the branch's row hid production's.

**Cause.** A branch starts at a fixed value for each type, and skipped nothing if the counter began above that.

**Fix.** A counter that starts within a sixteenth of that value, or above it, gives branches the last sixteenth of its range.

**What stays.** A counter that production has moved that far by `setval` or by use still meets its branches' values.

**Tests.** The script of this name.
