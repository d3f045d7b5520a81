# A partly installed locale garbled printed text

**Found by** independent model-run testing of 1149c4f4.

**How it showed.** With `LANG=C.UTF-8` and an `LC_TIME` that is not installed, as ssh forwards it, `anabranch schema` printed `?` for an accent and exited 0.

**Cause.** [The first fix](backfill-garbles-text-without-a-utf-8-locale.md) asked only for the locale's encoding. Java sets all categories in one call, and falls back to ASCII if any is missing.

**Fix.** The launcher also takes `C.UTF-8` if `locale` complains.

**Test.** The script of this name, which `./check` runs.
