// Describes where a thread was preempted between steps, so that replay can find that point.
//
// The registers of an interpreter recur in each iteration of a loop. So the memory that they lead
// to is sampled at the first request for a preemption, and the words that have changed by the
// second are part of the position. So is the top of the stack, which shows the outer loops.
#include "record.h"

static struct sample { uint64_t address, words[8]; } samples[MAX_SAMPLE_COUNT] SPARSE;
static uint16_t sample_numbers[2 * MAX_SAMPLE_COUNT] SPARSE; // a hash table of indexes plus 1
// Following a word that is no pointer costs a fault. After fault_budget of those, only regions in
// which a sample has succeeded are read.
static bool mapped_regions[REGION_COUNT] SPARSE;
static int fault_budget;
static size_t sample_count, declined_count;
uint64_t program_variables;
static int64_t sample_time;
static uint64_t sampled_registers[REG_RIP + 1];
static const struct record_thread *sampled_thread;

// read_clock would make its system call from the vDSO, where it counts as the script's.
static int64_t read_cpu_time(void) {
  struct timespec time = {0};
  INVOKE(SYS_clock_gettime, CLOCK_THREAD_CPUTIME_ID, &time);
  return TO_NANOSECONDS(time);
}

// Returns whether address may be that of memory which replay repeats.
static bool is_repeatable(uint64_t address) {
  for (const struct record_thread *thread = allocated_threads; thread; thread = thread->next)
    if (address - ((uint64_t)thread - STACK_SIZE) < STACK_SIZE + sizeof *thread)
      return false; // the frame of an earlier preemption points there
  return address >= MIN_POINTER && address < MAX_POINTER && !is_in_shared_mapping(address) &&
         (address < (uint64_t)__ehdr_start || address >= (uint64_t)_end) &&
         address - (uint64_t)ring >= RING_MAPPING_SIZE;
}

static void add_samples(uint64_t address, int count) {
  for (address = ROUND_DOWN(address, sizeof samples->words);
       count-- && sample_count < MAX_SAMPLE_COUNT; address += sizeof samples->words) {
    size_t slot = address * 0x9e3779b97f4a7c15 >> 40;
    while (sample_numbers[slot %= 2 * MAX_SAMPLE_COUNT] &&
           samples[sample_numbers[slot] - 1].address != address)
      slot++;
    if (sample_numbers[slot])
      continue;
    bool *is_mapped = &mapped_regions[GET_REGION(address) % REGION_COUNT];
    if ((fault_budget <= 0 && !*is_mapped) || !is_repeatable(address))
      return;
    if (copy_checked(samples[sample_count].words, (void *)address, sizeof samples->words) < 0) {
      fault_budget--;
      return;
    }
    *is_mapped = true;
    samples[sample_count].address = address;
    sample_numbers[slot] = ++sample_count;
  }
}

static bool has_changed_since_sample(const uint64_t *registers) {
  uint64_t words[8];
  if (memcmp(registers, sampled_registers, sizeof sampled_registers))
    return true;
  for (const struct sample *sample = samples; sample < samples + sample_count; sample++)
    if (copy_checked(words, (void *)sample->address, sizeof words) >= 0 &&
        memcmp(words, sample->words, sizeof words))
      return true;
  return false;
}

// CPU time includes interrupts and stalls of a virtual machine, so a thread may reach
// MIN_SAMPLE_AGE without executing an instruction. Its position would then match any iteration.
// A spinning thread changes nothing either, so the age restarts only once, and only if requests
// are frequent.
static bool accept_preemption(struct record_thread *thread, const uint64_t *registers) {
  if (sample_time && read_cpu_time() - sample_time <= (thread->sample_age ?: MIN_SAMPLE_AGE))
    return false;
  if (IS_PROMPT_AGE(thread->sample_age) &&
      !memcmp(registers, sampled_registers, sizeof sampled_registers)) {
    thread->sample_age = MIN(2 * thread->sample_age, MIN_SAMPLE_AGE);
    return false;
  }
  if (!declined_count && (needs_early_preemption(thread) || LOAD(thread->process->waiter_count)) &&
      !has_changed_since_sample(registers)) {
    declined_count++;
    sample_time = read_cpu_time();
    return false;
  }
  return thread->pending_signal || !IS_UNSUITABLE_POSITION(registers[REG_RIP]) ||
         ++declined_count > MAX_DECLINED_PREEMPTION_COUNT;
}

// Runs in the handler of a request for a preemption. Returns whether the thread has run for long
// enough since its sample.
bool sample_memory(struct record_thread *thread, const uint64_t *registers) {
  if (!thread->base.is_in_script || thread->is_parallel) {
    if (!thread->has_overrun) // or else the thread may be recording the preemption that needs it
      __sync_bool_compare_and_swap(&sampled_thread, thread, NULL);
    return true;
  }
  set_kernel_mask(~(SIGNAL_BIT(SIGSEGV) | SIGNAL_BIT(SIGBUS)), NULL);
  if (thread->has_overrun && sampled_thread == thread)
    return accept_preemption(thread, registers);
  sampled_thread = thread;
  memcpy(sampled_registers, registers, sizeof sampled_registers);
  sample_count = declined_count = 0;
  fault_budget = IS_PROMPT_AGE(thread->sample_age) ? PROMPT_FAULT_COUNT : INT32_MAX;
  memset(sample_numbers, 0, sizeof sample_numbers);
  for (size_t number = 0; number < sizeof register_indexes; number++)
    add_samples(registers[register_indexes[number]], SAMPLES_PER_REGISTER);
  add_samples(program_variables, VARIABLE_SAMPLE_COUNT);
  add_samples(registers[REG_RSP] - UNUSED_STACK_SIZE,
              STACK_SAMPLE_COUNT); // which hold the registers of outer loops
  for (size_t index = 0; index < sample_count * 8; index++)
    add_samples(samples[index / 8].words[index % 8], SAMPLES_PER_POINTER);
  sample_time = read_cpu_time();
  return false;
}

// Omits the frame of the preemption itself.
static void add_changed_words(struct thread *thread) {
  const struct signal_frame *frame = (struct signal_frame *)thread->frame.stack_pointer;
  struct changed_word changed[MAX_CHANGED_WORD_COUNT];
  size_t count = 0;
  for (const struct sample *sample = samples; sample < samples + sample_count; sample++) {
    uint32_t words[16];
    bool is_readable = copy_checked(words, (void *)sample->address, sizeof words) >= 0;
    for (int index = 0; is_readable && index < 16 && count < MAX_CHANGED_WORD_COUNT; index++)
      if (words[index] != ((uint32_t *)sample->words)[index] &&
          sample->address + index * sizeof *words - (uint64_t)frame >= frame->size)
        changed[count++] =
            (struct changed_word){sample->address + index * sizeof *words, words[index]};
  }
  write_buffer(thread, ROLE_CHANGED_WORDS, changed, count * sizeof *changed);
}

OUT_OF_LINE void add_position(struct record_thread *thread) {
  const uint64_t *registers = ((struct signal_frame *)thread->base.frame.stack_pointer)->registers;
  struct preemption_position position = {.address = registers[REG_RIP],
                                         .shim_start = (uint64_t)__ehdr_start,
                                         .shim_end = (uint64_t)__etext};
  for (size_t number = 0; number < sizeof register_indexes; number++)
    position.registers[number] = registers[register_indexes[number]];
  if (copy_checked(position.code, (void *)position.address, sizeof position.code) >= 0)
    write_buffer(&thread->base, ROLE_STRUCT, &position, sizeof position);
  if (needs_early_preemption(thread) || thread->sample_age)
    write_buffer(&thread->base, ROLE_EARLY_PREEMPTION, NULL, 0);
  if (thread->has_overrun && sampled_thread == thread)
    add_changed_words(&thread->base);
  uint64_t stack = registers[REG_RSP], end = stack + MAX_STACK_TOP_SIZE;
  if (copy_checked(position.code, (void *)end - 1, 1) < 0)
    end = ROUND_DOWN(end, PAGE_SIZE);
  if (end > stack && is_repeatable(stack) && is_repeatable(end - 1))
    write_buffer(&thread->base, ROLE_STACK_TOP, (void *)stack, end - stack);
}
