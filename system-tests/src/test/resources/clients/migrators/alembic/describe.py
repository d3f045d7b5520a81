"""Prints the migration that autogenerate writes for empty models: its downgrade has all that was reflected."""
import os

from alembic.autogenerate import produce_migrations, render_python_code
from alembic.migration import MigrationContext
from sqlalchemy import MetaData, create_engine

with create_engine(os.environ["DATABASE_URL"]).connect() as connection:
    script = produce_migrations(MigrationContext.configure(connection), MetaData())
    print(*sorted(render_python_code(script.downgrade_ops).splitlines()), sep="\n")
