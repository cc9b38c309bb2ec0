#!/usr/bin/python3
"""Counts the devices that accept a connection."""
import asyncio


async def open_connection(host: str) -> None:
    _, writer = await asyncio.wait_for(asyncio.open_connection(host, 830), 10)
    writer.close()


async def count_devices() -> int:
    attempts = [open_connection(f"10.88.3.{number}") for number in (*range(10, 26), 40)]
    return list(await asyncio.gather(*attempts, return_exceptions=True)).count(None)

print(asyncio.run(count_devices()), "devices are up")
