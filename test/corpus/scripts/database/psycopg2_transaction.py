# services: postgres
# psycopg2: SCRAM authentication, a transaction and a statement timeout.
import os

import psycopg2

import fleet

with psycopg2.connect(os.environ["POSTGRES_URL"], gssencmode="disable") as connection, connection.cursor() as cursor:
    cursor.execute("CREATE TEMPORARY TABLE changes (name text, weight float DEFAULT random())")
    cursor.executemany("INSERT INTO changes (name) VALUES (%s)", [(fleet.create_stamp(),) for _ in range(3)])
    cursor.execute("SELECT name, clock_timestamp()::text FROM changes ORDER BY weight")
    print(cursor.fetchall())
    try:
        cursor.execute("SET statement_timeout = 20; SELECT pg_sleep(60)")
    except psycopg2.errors.QueryCanceled as error:
        print(error)
