# Idle connections within the limit killed the gateway

**Found by** independent model-run testing of 03e44ccd.

**How it showed.** About 2,200 connections that had each read one row of 100 KB ended a gateway of 512MB.

**Cause.** A connection kept its output buffer between statements if that had grown to no more than 128 KB.

**Fix.** It keeps at most 8 KB. A larger result grows its buffer anew each time.

**Test.** `regressions/crashes/idle-connections-within-the-limit-kill-the-gateway.py`.
