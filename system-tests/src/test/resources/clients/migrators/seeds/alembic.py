import sqlalchemy as sa
from alembic import op

revision = "seed"
down_revision = "age"


def upgrade():
    plans = op.create_table("plans", sa.Column("id", sa.Integer, primary_key=True), sa.Column("name", sa.Text))
    op.bulk_insert(plans, [{"name": "free"}, {"name": "team"}, {"name": "it's big"}])
    people = sa.table("people", sa.column("name"), sa.column("age"))
    op.bulk_insert(people, [{"name": "system", "age": 1}, {"name": "support", "age": 2}])
