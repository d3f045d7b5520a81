import sqlalchemy as sa
from alembic import op

revision = "orders"
down_revision = "create"


def upgrade():
    op.create_table(
        "orders",
        sa.Column("id", sa.BigInteger, sa.Identity(start=5)),
        sa.Column("person_id", sa.Integer),
        sa.Column("count", sa.Integer, sa.CheckConstraint("count > 0", name="positive")),
        sa.Column("total", sa.Numeric(10, 2)),
        sa.PrimaryKeyConstraint("person_id", "id"),
        sa.UniqueConstraint("total", "person_id"),
    )
    op.create_index("by_total", "orders", [sa.text("total DESC"), "count"])
