# An own row with a new enum value in its key hid another row after a rebase

Found by independent model-run testing of 9256e403.

## How it showed

Two branches each added a value to an enum in a primary key. After one merged and the other was rebased, production's row with its value was missing, and the own row had lost its hold.

## Cause

Both values had the same stored number, and the rebase renumbers the branch's. The hidden keys were left alone because production's key had kept its bytes.

## Fix

Where the hidden keys are the branch's own keys before and after a switch, they follow the branch's change of those. `branch verify` also goes by the own key where production's old types cannot hold a row's.

## Tests

The script runs in the checks.
