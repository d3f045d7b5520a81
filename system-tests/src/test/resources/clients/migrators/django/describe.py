import django
from django.core.management import call_command
from django.db import connection

django.setup()
call_command("inspectdb")
with connection.cursor() as cursor:
    for table in connection.introspection.table_names():
        print(*sorted(connection.introspection.get_constraints(cursor, table).items()), sep="\n")
        print(connection.introspection.get_sequences(cursor, table))
