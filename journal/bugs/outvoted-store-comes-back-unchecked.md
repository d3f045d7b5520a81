# A store that 0.4.0 had rightly given up came back

Found by reading [the fix](returning-branch-node-makes-both-peers-discard-their-stores.md) that takes such stores back. No run on real nodes showed it.

**Cause.** The marks of 0.4.0 do not say whether sound replicas or empty ones had outvoted a store. So one whose trees really differed served again, with no notes left to compare.

**Fix.** A store that is taken back is *doubted*, across restarts. Like a damaged one it lends nothing, hands the lead over, and is replaced as soon as a peer offers another. Only one that has led for 10 s, for lack of a better, is believed.

**Tests.** `DamagedStateSimulationTest.aDoubtedStateWithSoundFilesServesOnlyForLackOfAnother` and `StoreFoldersTest`.
