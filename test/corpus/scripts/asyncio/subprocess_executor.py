# services: store
# An event loop with child processes and a worker thread.
import asyncio

import fleet


async def read_clock():
    child = await asyncio.create_subprocess_exec("date", "+%s%N", stdout=asyncio.subprocess.PIPE)
    return (await child.communicate())[0]


async def gather_results():
    print(await asyncio.gather(read_clock(), asyncio.to_thread(fleet.get_counters), read_clock()))


asyncio.run(gather_results())
