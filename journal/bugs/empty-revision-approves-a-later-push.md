# An empty revision approved whatever was open

**Found by:** The project's own records, and independent model-run testing of 9256e403.

**How it showed.** `{"revision": ""}`, as a script with an unset variable sends it, was read as a request without a revision. That approves the open merge, which may be of a later push. So were `null` and `"null"`, which `jq` gives for a missing field. An `id` like that reached the branch's latest merge.

**Cause.** Jackson reads an empty string, and the string `null`, as a null number, and null meant "left out".

**Fix.** No field takes an empty string for a number or a boolean. `revision` and `id` must be numbers if they are there at all.

**Test.** `JsonTest.anUnsetVariableNamesNoDiffAndNoMerge`.

**Cost.** A client that writes `"revision": null` for "none" must leave the field out. The API's docs never offered null in requests.
