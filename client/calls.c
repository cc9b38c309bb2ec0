// Interprets the generated call table: finds a call's buffers and writes records.
#include "shim.h"

static const struct call_spec call_specs[] = CALL_SPECS;
static const struct ethtool_layout ethtool_layouts[] = ETHTOOL_LAYOUTS;

// Returns the bytes at address as a little-endian integer, or 0 if they are unreadable.
OUT_OF_LINE uint64_t read_integer(uint64_t address, size_t size) {
  uint64_t value = 0;
  if (address)
    copy_checked(&value, (void *)address, size);
  return value;
}

static const struct call_spec *find_spec(uint64_t number, const uint64_t *arguments) {
  const struct call_spec *spec = &call_specs[number];
  uint32_t selector = arguments[spec->selector_argument] & spec->selector;
  for (int index = spec->first_variant; index < spec->first_variant + spec->variant_count; index++)
    if (call_specs[index].selector == selector)
      return &call_specs[index];
  return spec;
}

static OUT_OF_LINE const struct ethtool_layout *find_ethtool_layout(uint64_t request) {
  uint64_t command = read_integer(READ_FIELD(struct ifreq, request, ifr_data), sizeof(int));
  return &ethtool_layouts[MIN(command, ETHTOOL_LAYOUT_COUNT - 1)];
}

static bool is_supported(const struct call_spec *spec, const uint64_t *arguments) {
  if (spec->buffers[0].shape == SHAPE_ETHTOOL_REQUEST && HAS_FEATURE(FEATURE_PROBED_CALLS))
    return find_ethtool_layout(arguments[2])->header_size;
  return !(spec->flags & FLAG_UNSUPPORTED) && HAS_FEATURE(spec->required_features);
}

void decode_call(const struct frame *frame, struct call *call) {
  const uint64_t *arguments = frame->arguments;
  bool is_known = frame->accumulator < CALL_SIGNAL || frame->accumulator >> PSEUDO_CALL_BIT;
  call->number = (uint32_t)frame->accumulator;
  if (call->number == SYS_clone && arguments[0] & CLONE_THREAD)
    call->number = CALL_THREAD_CREATE;
  if (is_known)
    call->spec = find_spec(call->number, arguments);
  if (!is_known || !is_supported(call->spec, arguments)) {
    *call = (struct call){&call_specs[CALL_UNSUPPORTED],
                          CALL_UNSUPPORTED,
                          {call->number, arguments[0], arguments[1]},
                          0,
                          0};
    return;
  }
  for (int index = 0; index < 6; index++)
    call->arguments[index] = arguments[index];
  if ((call->number == SYS_tee || call->number == SYS_vmsplice) && !HAS_FEATURE(FEATURE_COPY_CALLS))
    call->spec = &call_specs[SYS_copy_file_range]; // which is disabled
  if (call->number == SYS_openat2 && HAS_FEATURE(FEATURE_ADDED_CALLS)) {
    call->spec = &call_specs[call->number = SYS_openat];
    call->arguments[2] = read_integer(arguments[2], sizeof(int)); // the flags of struct open_how
  }
  for (int index = 0; index < call->spec->buffer_count; index++) {
    const struct buffer_spec *buffer = &call->spec->buffers[index];
    if (buffer->shape == SHAPE_LENGTH_POINTER)
      call->capacity = read_integer(arguments[buffer->count_argument], sizeof(socklen_t));
    else if (buffer->shape ==
             SHAPE_MESSAGE_ARRAY) // each has its own; bytes beyond it are restored unchanged
      call->capacity = sizeof(struct sockaddr_storage);
    else if (buffer->shape == SHAPE_MESSAGE)
      call->capacity = READ_FIELD(struct msghdr, arguments[buffer->argument], msg_namelen);
  }
}

// Leaves the result in the frame. An interrupted call stays pending, to be issued again.
void finish_call(struct thread *thread, const struct call *call) {
  if (call->result == -ERRNO_RESTART)
    return;
  if (call->number == SYS_rt_sigreturn)
    return pop_signal_frame(&thread->frame);
  if (call->number == CALL_INSTRUCTION)
    finish_instruction((struct signal_frame *)thread->frame.stack_pointer);
  thread->frame.accumulator = call->result;
  thread->frame.state &= ~FRAME_PENDING;
}

int get_output_directions(const struct call *call) {
  return is_error(call->result) ? DIRECTION_OUT_ALWAYS : DIRECTION_OUT | DIRECTION_OUT_ALWAYS;
}

// Visits bytes [offset, limit) of the concatenated iovecs as one buffer.
static OUT_OF_LINE void visit_vector(struct thread *thread, visitor *visit, int role,
                                     uint64_t vector, size_t count, size_t offset, size_t limit) {
  size_t total = 0, position = 0;
  count = MIN(count, MAX_VECTOR_COUNT);
  for (size_t index = 0; index < count && total < limit; index++)
    total += MIN(READ_FIELD(struct iovec, vector + index * sizeof(struct iovec), iov_len),
                 limit - total);
  visit(thread, role, total > offset ? total - offset : 0, 0, 0);
  for (; position < total; vector += sizeof(struct iovec)) {
    size_t size = MIN(READ_FIELD(struct iovec, vector, iov_len), total - position);
    size_t skipped = offset > position ? MIN(offset - position, size) : 0;
    visit(thread, 0, 0, READ_FIELD(struct iovec, vector, iov_base) + skipped, size - skipped);
    position += size;
  }
}

static void visit_range(struct thread *thread, visitor *visit, int role, uint64_t address,
                        size_t size) {
  if (address)
    visit(thread, role, size, address, size);
}

// The length comes first, so that the replay shim has restored it when it is read here.
static OUT_OF_LINE void visit_returned(struct thread *thread, visitor *visit, int role,
                                       uint64_t address, uint64_t length_address, size_t capacity) {
  if (!address)
    return;
  visit_range(thread, visit, ROLE_LENGTH, length_address, sizeof(socklen_t));
  visit_range(thread, visit, role, address,
              MIN(read_integer(length_address, sizeof(socklen_t)), capacity));
}

static void visit_message_payload(struct thread *thread, visitor *visit, int role, uint64_t message,
                                  size_t offset, size_t limit) {
  visit_vector(thread, visit, role, READ_FIELD(struct msghdr, message, msg_iov),
               READ_FIELD(struct msghdr, message, msg_iovlen), offset, limit);
}

static OUT_OF_LINE void visit_message(struct thread *thread, visitor *visit,
                                      const struct call *call, uint64_t message,
                                      size_t payload_size, bool is_received) {
  uint64_t name = READ_FIELD(struct msghdr, message, msg_name),
           control = READ_FIELD(struct msghdr, message, msg_control);
  visit_message_payload(thread, visit, ROLE_PAYLOAD, message, 0, payload_size);
  if (is_received) {
    if (!control) // the kernel has done the same
      copy_result(message + offsetof(struct msghdr, msg_controllen), &(size_t){0}, sizeof(size_t));
    visit_returned(thread, visit, ROLE_PEER_ADDRESS, name,
                   message + offsetof(struct msghdr, msg_namelen), call->capacity);
    visit_returned(thread, visit, ROLE_CONTROL, control,
                   message + offsetof(struct msghdr, msg_controllen), MAX_STRUCT_SIZE);
    visit_range(thread, visit, ROLE_LENGTH, message + offsetof(struct msghdr, msg_flags),
                sizeof(int));
  } else {
    visit_range(
        thread, visit, ROLE_PEER_ADDRESS, name,
        MIN(READ_FIELD(struct msghdr, message, msg_namelen), sizeof(struct sockaddr_storage)));
    visit_range(thread, visit, ROLE_CONTROL, control,
                MIN(READ_FIELD(struct msghdr, message, msg_controllen), MAX_ENTRY_PAYLOAD));
  }
}

static OUT_OF_LINE void visit_messages(struct thread *thread, visitor *visit,
                                       const struct call *call, uint64_t message, size_t count,
                                       bool is_output) {
  for (count = MIN(count, MAX_VECTOR_COUNT); count; count--, message += sizeof(struct mmsghdr)) {
    if (!is_output) {
      visit_message(thread, visit, call, message, MAX_ENTRY_PAYLOAD, false);
      continue;
    }
    visit_range(thread, visit, ROLE_LENGTH, message + offsetof(struct mmsghdr, msg_len),
                sizeof(int));
    if (!(call->spec->flags & FLAG_SEND))
      visit_message(thread, visit, call, message, READ_FIELD(struct mmsghdr, message, msg_len),
                    true);
  }
}

static OUT_OF_LINE void visit_string(struct thread *thread, visitor *visit, int role,
                                     uint64_t string) {
  long size = measure_checked(string, MAX_STRING_SIZE);
  if (size >= 0)
    visit(thread, role, size, string, size);
}

static void visit_buffer(struct thread *thread, visitor *visit, const struct call *call,
                         const struct buffer_spec *buffer, bool is_output) {
  uint64_t address = call->arguments[buffer->argument] + buffer->offset,
           count = call->arguments[buffer->count_argument];
  size_t payload_size = is_output ? call->result : MAX_ENTRY_PAYLOAD;
  switch (buffer->shape) {
  case SHAPE_FIXED:
    return visit_range(thread, visit, buffer->role, address, buffer->size);
  case SHAPE_COUNTED:
    return visit_range(thread, visit, buffer->role, address,
                       buffer->role == ROLE_PAYLOAD
                           ? MIN(count, payload_size)
                           : MIN((size_t)(uint32_t)count * buffer->size, MAX_STRUCT_SIZE));
  case SHAPE_RESULT:
    return visit_range(thread, visit, buffer->role, address,
                       MIN(count, payload_size) * buffer->size);
  case SHAPE_STRING:
    return visit_string(thread, visit, buffer->role, address);
  case SHAPE_STRING_ARRAY:
    for (uint64_t string; (string = read_integer(address, sizeof string)); address += sizeof string)
      visit_string(thread, visit, buffer->role, string);
    break;
  case SHAPE_LENGTH_POINTER:
    return visit_returned(thread, visit, buffer->role, address, count, call->capacity);
  case SHAPE_DESCRIPTOR_SET:
    return visit_range(thread, visit, buffer->role, address,
                       MIN(ROUND_UP((size_t)(uint32_t)count, 64ul) / 8, MAX_STRUCT_SIZE));
  case SHAPE_INTERFACE_LIST:
    return visit_range(thread, visit, buffer->role, READ_FIELD(struct ifconf, address, ifc_buf),
                       MIN(READ_FIELD(struct ifconf, address, ifc_len), MAX_STRUCT_SIZE));
  case SHAPE_ETHTOOL_REQUEST:;
    const struct ethtool_layout *layout = find_ethtool_layout(address);
    address = READ_FIELD(struct ifreq, address, ifr_data);
    visit_range(thread, visit, buffer->role, address, layout->header_size);
    long length =
        (int)read_integer(address + layout->count_offset, sizeof(int)) >> layout->count_shift;
    if (layout == &ethtool_layouts[STRING_SET_COMMAND]) { // the header has the first element
      uint32_t mask = length;
      for (length = -1; mask; mask &= mask - 1)
        length++;
    }
    return visit_range(thread, visit, buffer->role, address + layout->header_size,
                       length < 0 ? 0
                                  : MIN((size_t)length * layout->element_size, MAX_STRUCT_SIZE));
  case SHAPE_VECTOR:
    return visit_vector(thread, visit, buffer->role, address, (uint32_t)count, 0, payload_size);
  case SHAPE_MESSAGE:
    return visit_message(thread, visit, call, address, payload_size, is_output);
  case SHAPE_MESSAGE_ARRAY:
    return visit_messages(thread, visit, call, address, is_output ? payload_size : (uint32_t)count,
                          is_output);
  }
}

void visit_buffers(struct thread *thread, const struct call *call, int directions, visitor *visit) {
  for (const struct buffer_spec *buffer = call->spec->buffers;
       buffer < call->spec->buffers + call->spec->buffer_count; buffer++)
    if (buffer->direction & directions && call->arguments[buffer->argument])
      visit_buffer(thread, visit, call, buffer, directions != DIRECTION_IN);
}

bool has_payload_rest(const struct call *call) {
  return call->spec->flags & FLAG_SEND && call->result > MAX_ENTRY_PAYLOAD;
}

OUT_OF_LINE void write_payload_rest(struct thread *thread, const struct call *call) {
  uint64_t address = call->arguments[1], shape = call->spec->buffers[0].shape;
  if (shape == SHAPE_MESSAGE)
    return visit_message_payload(thread, write_piece, ROLE_PAYLOAD_REST, address, MAX_ENTRY_PAYLOAD,
                                 call->result);
  if (shape == SHAPE_VECTOR)
    return visit_vector(thread, write_piece, ROLE_PAYLOAD_REST, address,
                        (uint32_t)call->arguments[2], MAX_ENTRY_PAYLOAD, call->result);
  visit_range(thread, write_piece, ROLE_PAYLOAD_REST, address + MAX_ENTRY_PAYLOAD,
              call->result - MAX_ENTRY_PAYLOAD);
}

// Unreadable memory is written as zeros: the call fails with EFAULT, or uses only the readable
// start of the buffer.
void write_bytes(struct thread *thread, const void *source, size_t size) {
  struct output *output = thread->output;
  while (size && (output->cursor < output->limit || extend_output(thread))) {
    size_t part = MIN(size, (size_t)(output->limit - output->cursor));
    if (copy_checked(output->cursor, source, part) < 0)
      copy_checked(memset(output->cursor, 0, part), source, part);
    output->cursor += part;
    source += part;
    size -= part;
  }
}

void write_piece(struct thread *thread, int role, size_t buffer_size, uint64_t address,
                 size_t size) {
  struct output *output = thread->output;
  uint64_t header = role | buffer_size << 8;
  if (role && output->limit - output->cursor >= (long)sizeof header) {
    *(uint64_t *)output->cursor = header;
    output->cursor += BUFFER_HEADER_SIZE;
  } else if (role) {
    write_bytes(thread, &header, BUFFER_HEADER_SIZE);
  }
  write_bytes(thread, (void *)address, size);
}

OUT_OF_LINE void write_buffer(struct thread *thread, int role, const void *source, size_t size) {
  write_piece(thread, role, size, (uint64_t)source, size);
}

void write_header(struct thread *thread, const struct record_header *header,
                  const uint64_t *arguments) {
  struct output *output = thread->output;
  size_t argument_size = header->argument_count * sizeof *arguments;
  if (output->limit - output->cursor < (long)(sizeof *header + argument_size)) {
    write_bytes(thread, (struct record_header[]){*header},
                sizeof *header); // a copy, so that header can stay in registers
    return write_bytes(thread, arguments, argument_size);
  }
  uint64_t *target = (uint64_t *)(output->cursor + sizeof *header);
  *(struct record_header *)output->cursor = *header;
  for (int index = 0; index < header->argument_count; index++)
    target[index] = arguments[index];
  output->cursor += sizeof *header + argument_size;
}
