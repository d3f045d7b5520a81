import sqlalchemy as sa
from alembic import op

revision = "score"
down_revision = "orders"


def upgrade():
    people = sa.table("people", sa.column("name", sa.Text), sa.column("score", sa.Integer))
    op.add_column("people", sa.Column("score", sa.Integer))
    op.execute("UPDATE people SET score = length(name)")
    op.execute(people.update().where(people.c.name.startswith("A")).values(score=people.c.score * 10))
    op.alter_column("people", "score", nullable=False)
