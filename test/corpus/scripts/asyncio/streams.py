# services: store faults
# Concurrent tasks with replies, resets and timeouts.
import asyncio
import random

import fleet


async def poll_device(variable):
    await asyncio.sleep(random.uniform(0, 0.01))
    reader, writer = await asyncio.open_connection(*fleet.get_address(variable))
    writer.write(b"counters\n")
    try:
        return variable, await asyncio.wait_for(reader.readline(), 0.05)
    except (TimeoutError, ConnectionError) as error:
        return variable, repr(error)
    finally:
        writer.close()


async def poll_devices():
    for task in asyncio.as_completed([poll_device(variable) for variable in ["DEVICE", "FLAKY_DEVICE"] * 5]):
        print(await task, fleet.create_stamp())


asyncio.run(poll_devices())
