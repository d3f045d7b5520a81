import sqlalchemy as sa
from alembic import op

revision = "age"
down_revision = "orders"


def upgrade():
    op.add_column("people", sa.Column("age", sa.Integer, nullable=False, server_default=sa.text("7")))
    op.alter_column("people", "name", type_=sa.Text)
    op.alter_column("people", "updated_at", new_column_name="changed_at")
