# services: faults
# exit status: 1
# An uncaught timeout, whose traceback reads the source files.
import fleet

print(fleet.create_stamp())
fleet.send_line(fleet.connect_to("SILENT_DEVICE", timeout=0.05), "counters")
