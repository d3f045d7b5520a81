# Row and key formats

## The problem

A schema change reads and writes every row of a table on every replica, so the format decides what a merge costs. The
commonest change of a large table is to widen an integer, often in the key. If that changed key bytes it would change
row order, locks, index entries and the shard that a row lives on.

## Rows

A row is a version byte, then each field as a varint (0 for NULL, else the length plus one) and the value's bytes. An
integer takes the fewest bytes that hold it, whatever its declared width.

The options were weighed on paper, and only the last was built:

| format | for | against |
| --- | --- | --- |
| null bitmap, fixed-width fields, offset table | any field in one step | adding or widening a column moves the bitmap and the offsets, so no run of bytes can be copied as it is |
| column id before each field | old rows stay readable after an added column | each physical table has one layout anyway, and ids take up to 8 bytes a field |
| length before each field | splits without types; runs of fields copy; widening changes no byte | reaching field n walks n headers |

A row of the standard table, 100 bytes as COPY text, is stored in 80, and its key in 5.3. The row repeats its key columns.
That costs about 5 bytes, and it lets a key forget what equality ignores (the scale of `1.00`, the sign of zero, the
padding of `char(n)`), so that equal values make equal keys and land on one shard.

## Keys

Parts are prefix-free and sort by bytes. An integer is a tag for its sign and width, then that many bytes, the same for
`smallint`, `integer` and `bigint`. Other values are escaped and end in 0x00. A descending part has its bits flipped.
NULL is the single byte 0x00 or 0xFF, which starts no value in either direction, so `NULLS FIRST` needs no marker on
the other values.

The shard is a jump consistent hash of the shard key's bytes. Shards cannot be added today; with this hash adding one
would move only the rows that it receives.

## A new nullable column still copies the table

Merging one rebuilds every row, only to append a zero byte. If rows left off their trailing NULLs, the bytes would stay the same.
That part is small, but it is not enough. The merge shares a tree only when its layout is unchanged, and a branch that began
before the merge would go on reading the shared tree with the old layout, and meet longer rows. Each such branch, and each tree
derived for it, would need a new definition at the swap. We left it: a mistake there gives wrong rows, and the copy costs only time.

## How it is tested

`EncodingsTest` draws values near the edges of each encoding and checks that keys sort as `Values.compare` does, that
ranges hold exactly the values between their bounds, and that each format reads back. It found one bug, in text input:
`15:31:46 BC` was read as a time in the zone "BC".
