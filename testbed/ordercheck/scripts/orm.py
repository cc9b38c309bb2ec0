"""The inventory application on SQLAlchemy's ORM: sessions, lazy and joined loads, version counters, savepoints."""

from collections.abc import Callable
from typing import Any

from sqlalchemy import Column, ForeignKey, Integer, String, create_engine, exc, func
from sqlalchemy.orm import Session, declarative_base, joinedload, relationship
from sqlalchemy.orm.exc import StaleDataError

from workload import ADDRESSES, STATUSES, VLANS, Actor, Selector, run_actors, select_rows

Base: Any = declarative_base()


class Device(Base):
    __tablename__ = "devices"
    id = Column(Integer, primary_key=True)
    name, site, status = Column(String), Column(String), Column(String)
    version = Column(Integer)
    ports = relationship("Port", back_populates="device", order_by="Port.id")
    __mapper_args__ = {"version_id_col": version}


class Port(Base):
    __tablename__ = "ports"
    id = Column(Integer, primary_key=True)
    device_id = Column(ForeignKey("devices.id"))
    name, description = Column(String), Column(String)
    vlan, errors = Column(Integer), Column(Integer)
    device = relationship(Device, back_populates="ports")


class Lease(Base):
    __tablename__ = "leases"
    id = Column(Integer, primary_key=True)
    address, owner, renewals = Column(String), Column(String), Column(Integer)


class OrmActor(Actor):
    WEIGHTS = {"get": 6, "filter_by": 3, "joined_load": 3, "lazy_load": 2, "count": 1, "assign": 6,
               "version_counter": 2, "bulk_update": 2, "get_or_create": 2, "delete": 1}

    def __init__(self, thread_index: int) -> None:
        super().__init__(thread_index)
        url = f"postgresql://fleet@{ADDRESSES[0]}/postgres?sslmode=disable&gssencmode=disable"
        self.engine = create_engine(url, connect_args={"application_name": self.name})
        self.engine.connect().close()
        self.session = Session(self.engine, autoflush=False)

    def call_session(self, call: Callable[[], Any], *reads: Selector) -> Any:
        try:
            return call()
        finally:
            self.log_requests(reads=reads)

    def run_operation(self, operation: Callable[[], None]) -> None:
        try:
            operation()
            self.session.commit()
        except (exc.IntegrityError, exc.OperationalError, StaleDataError):
            self.session.rollback()
        self.session.close()
        self.log_requests()

    def close_connections(self) -> None:
        self.engine.dispose()

    def get_entity(self, model: Any, key: int) -> Any:
        return self.call_session(lambda: self.session.get(model, key), select_rows(model.__tablename__, "*", id=key))

    def run_get(self) -> None:
        self.get_entity(Port, self.choose_key())

    def run_filter_by(self) -> None:
        key = self.choose_key()
        self.call_session(self.session.query(Port).filter_by(name=f"eth{key}").first, select_rows("ports", "*", id=key))

    def run_joined_load(self) -> None:
        key = self.choose_key()
        query = self.session.query(Port).options(joinedload(Port.device)).filter(Port.id == key)
        self.call_session(query.all, select_rows("ports", "*", id=key), select_rows("devices", "*", id=key // 4))

    def run_lazy_load(self) -> None:
        if device := self.get_entity(Device, self.choose_key() // 4):
            self.call_session(lambda: device.ports, select_rows("ports", "*", device_id=device.id))

    def run_count(self) -> None:
        vlan = self.random.choice(VLANS)
        query = self.session.query(func.count(Port.id)).filter(Port.vlan == vlan)
        self.call_session(query.scalar, select_rows("ports", vlan=vlan))

    def run_assign(self) -> None:
        if port := self.get_entity(Port, self.choose_key()):
            port.description, port.vlan = self.choose_text(), self.random.choice(VLANS)
            self.call_session(self.session.flush)

    def run_version_counter(self) -> None:
        if device := self.get_entity(Device, self.choose_key() // 4):
            device.status = self.random.choice(STATUSES)
            self.call_session(self.session.flush, select_rows("devices", "version", id=device.id))

    def run_bulk_update(self) -> None:
        query = self.session.query(Port).filter(Port.id.in_(self.choose_keys()))
        self.call_session(lambda: query.update({Port.errors: Port.errors + 1}, synchronize_session=False))

    def run_get_or_create(self) -> None:
        key = self.choose_key()
        if self.get_entity(Lease, key) is None:
            with self.session.begin_nested():
                self.session.add(Lease(id=key, address=f"10.0.0.{key}", owner=self.choose_text(), renewals=0))
                self.call_session(self.session.flush, select_rows("leases", id=key))

    def run_delete(self) -> None:
        key = self.choose_key()
        query = self.session.query(Lease).filter_by(id=key)
        self.call_session(lambda: query.delete(synchronize_session=False), select_rows("leases", id=key))


run_actors(OrmActor)
