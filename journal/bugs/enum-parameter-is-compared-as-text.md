# A declared enum parameter was compared as text

**Found by:** Independent model-run testing of 70dcf0bd.

**How it showed.** With `PREPARE a (status)`, `$1 >= 'sent'` went by the letters, and stored the wrong answer.

**Cause.** Declared enums and domains were dropped and inferred, since a statement may outlive a version of the type. Inference fell back to text.

**Fix.** `DeclaredTypes` resolves the number, and each plan looks the enum up in its own schema. It is inferred only if the statement cannot be planned with it, as after a merge to text.

**Test.** `PreparedAcrossMergesTest.aDeclaredEnumKeepsItsOrderAndLearnsNewValues`.
