# An approver read a row's values in a branch's recordings

Found by independent model-run testing of 70dcf0bd. They were in a `reason`.

**Cause.** `Redaction` cut quoted statements only from three named fields.

**Fix.** It cuts them from every text but `sql`, whose author could otherwise hide the end of a statement from its approver.

**Tests.** `RedactionTest`.
