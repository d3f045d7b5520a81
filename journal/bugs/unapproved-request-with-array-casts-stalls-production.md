# An unapproved head start made production's writes take seconds

Found by independent model-run testing of 70dcf0bd. Its check cast a constant to `char(256)[]`, and 57 times to text and back.

**Cause.** `CheapChanges` judged the padding of one element, and counted a cast of a long value as one step of 128.

**Fix.** Any padding of an array waits for the approval, and so do more than 16 steps over values of any length. That is still a judgement of the expression, not a bound as it runs.

**Tests.** `CheapChangesTest.castsThatMultiplyTheWorkWaitForAnApproval`.
