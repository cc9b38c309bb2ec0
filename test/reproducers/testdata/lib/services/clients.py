"""Set-up code for recorded clients."""


def format_redis_setup(port: int, host: str = "127.0.0.1", timeout: float | None = None) -> str:
    return f"import redis; database = redis.Redis({host!r}, {port}, socket_timeout={timeout}); database.ping()"
