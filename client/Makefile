# Builds the two shim executables that internal/capture/shim embeds.

OUTPUT := ../internal/capture/shim/image
HEADERS := $(wildcard *.h)
FORMATTED := $(filter-out generated.h,$(wildcard *.c *.h))
COMMON := entry.S runtime.c calls.c patch.c hooks.c instruction.c signal_frame.c

# The shim runs between two instructions of the script, so it leaves the vector
# registers alone, and it has no libc, no thread-local storage and no relocations.
SHIM_FLAGS := -std=gnu11 -O2 -flto -flto-partition=one -fpie -ffreestanding -fno-stack-protector -fcf-protection=none \
	-fasynchronous-unwind-tables -fno-strict-aliasing -fvisibility=hidden -mgeneral-regs-only \
	-U_FORTIFY_SOURCE -D_GNU_SOURCE -Wall -Wextra -Wshadow -Werror \
	-nostdlib -Wl,--build-id=none,--eh-frame-hdr,-z,noexecstack,-z,norelro,-z,noseparate-code,--no-relax,--sort-section=name

all: $(OUTPUT)/record $(OUTPUT)/replay

$(OUTPUT)/record: $(COMMON) $(wildcard record*.c) $(HEADERS) Makefile
	$(CC) $(SHIM_FLAGS) -static-pie -o $@ $(filter %.c %.S,$^)

# The address is shm.ShimAddress.
$(OUTPUT)/replay: $(COMMON) replay.c $(HEADERS) Makefile
	$(CC) $(SHIM_FLAGS) -static -no-pie -Wl,-Ttext-segment=0x600000000000 -o $@ $(filter %.c %.S,$^)

format:
	clang-format -i $(FORMATTED)

check-format:
	clang-format --dry-run --Werror $(FORMATTED)

clean:
	rm -f $(OUTPUT)/record $(OUTPUT)/replay

.PHONY: all format check-format clean
