# The benchmark's steps changed a real table named `charges`

Found by independent model-run testing of 03e44ccd.

**How it showed.** `bench traffic` on a real cluster changed 21 to 34 rows and added about 160 in 5 s.

**Cause.** Only `bench` and `bench prepare` looked for the table, and only by name. `cycle` and `--reuse` would have merged a `DROP COLUMN` into it.

**Fix.** The benchmark puts a comment on the tables that it makes. `load`, `traffic`, `cycle` and `--reuse` refuse a table without it. Tables that an earlier
release loaded need `COMMENT ON TABLE charges IS 'Made by anabranch bench'`, and the same on each side table.

**Test.** `LifecycleTest.mistakesGetTheirExitCodesAndChangeNothing`.
