"""Failures of scripts that use SQLAlchemy."""
import sys
import threading

import sqlalchemy
import sqlalchemy.orm

from fleet import open_orm_session
from operations import NetworkScenario
from scenario import Scenario, connect_postgres, require_condition, run_sql, wait_slot


class OrmLostUpdate(Scenario):
    """picker and packer both read stock 1 through the ORM, and packer overwrites picker's decrement."""
    kinds, error = "lost_update", "cycle count is off"
    postgres = "CREATE TABLE stock(id int PRIMARY KEY, quantity int); INSERT INTO stock VALUES (1, 50), (2, 9)"

    def remove_stock(self, count: int, slot: int) -> None:
        engine = sqlalchemy.create_engine("postgresql://")
        item_class = type("Item", (), {})
        table = sqlalchemy.Table("stock", sqlalchemy.MetaData(), autoload_with=engine)
        sqlalchemy.orm.registry().map_imperatively(item_class, table)
        with sqlalchemy.orm.Session(engine) as session:
            wait_slot(1)
            item = session.get(item_class, 1)
            wait_slot(slot)
            item.quantity -= count
            session.commit()

    def run_picker(self) -> None:
        self.remove_stock(3, 3)

    def run_packer(self) -> None:
        self.remove_stock(5, 4)

    def run_main(self) -> None:
        wait_slot(6)
        require_condition(run_sql(connect_postgres(), "SELECT sum(quantity) FROM stock")[0][0] == 51,
                          "cycle count is off")


class DoubleBookedRoom(Scenario):
    """first and second both count no booking of room 5, and both insert one."""
    kinds, error = "check_then_insert write_skew", "calendar is inconsistent"
    postgres = "CREATE TABLE bookings(id serial PRIMARY KEY, room int, guest text)"

    def book_room(self, guest: str, slot: int) -> None:
        with sqlalchemy.create_engine("postgresql://").begin() as connection:
            wait_slot(0)
            if not connection.execute("SELECT count(*) FROM bookings WHERE room = 5").scalar():
                wait_slot(slot)
                connection.execute("INSERT INTO bookings(room, guest) VALUES (5, %s)", guest)

    def run_first(self) -> None:
        self.book_room("ana", 2)

    def run_second(self) -> None:
        self.book_room("bo", 3)

    def run_main(self) -> None:
        wait_slot(5)
        rooms = run_sql(connect_postgres(), "SELECT room FROM bookings")
        require_condition(len(rooms) == len(set(rooms)), "calendar is inconsistent")


class RepeatableReadConflict(Scenario):
    """meter updates the row after main's snapshot, so main's UPDATE is a serialization failure."""
    kinds, error = "write_conflict", "could not serialize"
    postgres = "CREATE TABLE quotas(id int PRIMARY KEY, used int, cap int); INSERT INTO quotas VALUES (1, 4, 10)"
    shell = {"meter": "wait_slot 2; psql -c 'UPDATE quotas SET used = used + 1 WHERE id = 1'"}

    def run_main(self) -> None:
        with sqlalchemy.create_engine("postgresql://", isolation_level="REPEATABLE READ").begin() as connection:
            cap = connection.execute("SELECT cap FROM quotas WHERE id = 1").scalar()
            wait_slot(6)
            connection.execute("UPDATE quotas SET cap = %s WHERE id = 1", cap * 2)


class PoolExhaustedByThread(Scenario):
    """A slow query of main's second thread occupies the pool's only connection, so the first thread times out."""
    kinds, error, postgres = "timeout lock_wait", "QueuePool limit", "SELECT 1"

    def run_main(self) -> None:
        engine = sqlalchemy.create_engine("postgresql://", pool_size=1, max_overflow=0, pool_timeout=0.6)
        wait_slot(0)
        threading.Thread(target=engine.execute, args=("SELECT pg_sleep(2)",)).start()
        wait_slot(2)
        engine.execute("SELECT now()")


class RerunHitsExistingCable(NetworkScenario):
    """The cable exists from the start, and main inserts it without a check."""
    kinds, error, has_race = "error_reply", "patch plan rejected", False
    postgres = "CREATE TABLE cables(label text PRIMARY KEY); INSERT INTO cables VALUES ('C-2')"

    def run_main(self) -> None:
        from sqlalchemy.exc import IntegrityError
        session, model = open_orm_session("cables")
        wait_slot(2)
        try:
            for label in ("C-1", "C-2"):
                session.add(model(label=label))
                session.commit()
        except IntegrityError:
            sys.exit("patch plan rejected")


class PoolLeakedByOwnLoop(Scenario):
    """main never returns its pooled connections, so its third checkout times out."""
    kinds, error, has_race, postgres = "lock_wait timeout deadlock", "QueuePool limit", False, "SELECT 1"

    def run_main(self) -> None:
        engine = sqlalchemy.create_engine("postgresql://", pool_size=2, max_overflow=0, pool_timeout=0.6)
        connections = []
        for _ in range(3):
            connections.append(engine.connect())
            connections[-1].execute("SELECT now()")
