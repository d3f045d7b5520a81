"""Promise: gen_random_uuid() gives values that follow from earlier ones, so they are unfit for keys and tokens.

Trigger: one INSERT fills a column by DEFAULT gen_random_uuid(). The first two values fix all the later ones.
Right: as in PostgreSQL, whose values come from a secure generator, they tell nothing of the others.
The control runs the same on PostgreSQL.

Status: fixed
"""

from lib import CONTROL, Cluster, Postgres, expect, rows, run


WORD = 2**64
A, B = 0xFF51AFD7ED558CCD, 0xC4CEB9FE1A85EC53


def mix(z, first, second):
    z = (z ^ z >> 33) * first % WORD
    z = (z ^ z >> 33) * second % WORD
    return z ^ z >> 33


def states(high):
    """The states of Java's ThreadLocalRandom that give this first half, whose four version bits are lost."""
    return [mix(high & ~0xF000 | bits << 12, pow(B, -1, WORD), pow(A, -1, WORD)) for bits in range(16)]


def main():
    connection = Postgres().connect() if CONTROL else Cluster(shards=1).connect()
    made = rows(
        connection,
        "CREATE TABLE invitations (id int PRIMARY KEY, token uuid DEFAULT gen_random_uuid())",
        "INSERT INTO invitations (id) SELECT generate_series(1, 20)",
        "SELECT token::text FROM invitations ORDER BY id",
    )
    highs = [int(token.replace("-", "")[:16], 16) for token, in made]
    foreseen = max(
        sum(mix((one + n * (two - one)) % WORD, A, B) & ~0xF000 == highs[n] & ~0xF000 for n in range(2, 20))
        for one in states(highs[0])
        for two in states(highs[1])
    )
    expect(foreseen, 0, "tokens, of 18, whose first half follows from the first two")


run(main)
