from alembic import op

revision = "fill"
down_revision = "age"


def upgrade():
    with op.get_context().autocommit_block():
        op.execute("UPDATE people SET age = 36 WHERE id = 1")
