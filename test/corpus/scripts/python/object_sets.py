# Set order that depends on object addresses and on the string hash seed.
import random


class Device:
    def __init__(self, index):
        self.name = f"router{index}"
        self.buffer = bytearray(random.randrange(2000))


devices = {Device(index) for index in range(30)}
print([device.name for device in devices])
print({device.name for device in devices})
print(object(), hex(id(bytearray(1 << 20))), hash(len))
