// Added only for a program with a task that runs in slices: see emit/slices.cpp.

// As in task_runs.hpp.
#define RUN_FLAGS m[8]
enum { MID_RUN = 8, WIND_DOWN = 16, RAN_SLICE = 32, OVERRAN = 64, MID_FIRST_RUN = 128 };
typedef struct {
  u32 slices;
  u32 slices_of_last_run;
  u8 is_owed;
  u8 overran;
  u32 hurried;    // Those of its slices that were cut short.
  i64 done;       // By its present run.
  i64 most_done;  // By any run that has ended.
} task_record;

// What the tasks that share their work have done in this scan, the MID_RUN and MID_FIRST_RUN that
// it will leave, and a host's word that it is late. They lie in the first record's line, and are 0
// between scans.
#define SHARED_WORK AT(i64, IMAGE_BYTES + LINE - 8)
#define GOES_ON m[IMAGE_BYTES + LINE - 9]
#define IS_LATE m[IMAGE_BYTES + LINE - 10]

// Code that can pause is passed one of these as its context.
typedef struct {
  context base;
  long long work;
  int resumes;   // The calls are on their way back to where they paused.
  int is_later;  // This is not the run's first slice.
} slice_context;
#define SLICE ((slice_context*)c)
#define PAUSED 254

#define SPEND(operations) SLICE->work -= (operations)
// Logix's UID lets a slice go on, for about as long as a scan's budget of steps would last.
#define IS_HELD (HOLDS_AT != 0 && AT(i32, HOLDS_AT) > 0)
#define IS_SPENT UNLIKELY(SLICE->work < 0 && (!IS_HELD || SLICE->work < -16LL * STEP_BUDGET))
// So many rounds, each of which spends at most `each`, cannot use the slice up.
#define SPARE_ROUNDS(each) ((i64)((u64)MAX(i64, SLICE->work, 0) / (each)))
// Code that cannot pause counts steps instead.
#define SPEND_STEPS(each) (SPEND((STEP_BUDGET - c->steps) * (each)), c->steps = STEP_BUDGET)

// The C variables of a paused call wait in the scratch space, with offsets for addresses.
#define KEEP_VALUE(at, name) __builtin_memcpy(m + at, &name, sizeof name)
#define TAKE_VALUE(at, name) __builtin_memcpy(&name, m + at, sizeof name)
#define KEEP_ADDRESS(at, name) AT(u32, at) = (u8*)name - m
#define TAKE_ADDRESS(at, name) name = (void*)(m + AT(u32, at))
#define KEEP_ARRAY(at, name) (KEEP_ADDRESS(at, name.start), KEEP_VALUE(at + 4, name.bounds))
#define TAKE_ARRAY(at, name) (TAKE_ADDRESS(at, name.start), TAKE_VALUE(at + 4, name.bounds))

// Bytes of which a run has a version of its own.
typedef struct {
  u32 at;
  u32 size;
  u8 bits;
  u8 is_output;
  u8 width;  // Of each number among them, which changes as a whole. Otherwise 0.
} io_span;

typedef struct {
  u32 record;
  // The run's own version of each span, a mask of the bits that count, and its scratch space.
  u32 own;
  u32 held;
  u32 frames;
  u32 frame_bytes;
  // In the scratch space: the spans as everything else has them.
  u32 others;
  u32 span_count;
  const io_span* spans;
  enum { BY_INTERVAL, BY_EVENT, CONTINUOUS } trigger;
  long long work;
  int shares_work;
  u32 spread;  // The slices over which a long run is spread, or 0.
  u32 most_slices;
  u32 site;
  u64 (*code)(ENVIRONMENT);
} task_plan;

#define EACH_SPAN(plan)                                                                 \
  for (u32 n_ = 0, first = 0; n_ < plan->span_count; first += plan->spans[n_++].size)   \
    for (const io_span *span = plan->spans + n_, *once_ = span; once_; once_ = 0)
#define BLEND(mask, set, clear) ((u8)(((set) & (mask)) | ((clear) & ~(mask))))

static void enter_run(u8* m, const task_plan* plan) {
  __builtin_memcpy(m + SCRATCH, m + plan->frames, plan->frame_bytes);
  EACH_SPAN(plan) {
    u8* restrict now = m + span->at;
    const u8 *own = m + plan->own + first, *held = m + plan->held + first;
    for (u32 at = 0, size = span->size; at < size; ++at) now[at] = BLEND(held[at], own[at], now[at]);
  }
}

// Holds every input, and each output that the run has changed. Spans may overlap, so all are read
// before any is put back.
static void leave_run(u8* m, const task_plan* plan, int is_later) {
  EACH_SPAN(plan) {
    const u8 *now = m + span->at, *others = m + plan->others + first;
    u8 *restrict own = m + plan->own + first, *restrict held = m + plan->held + first;
    const u8 bits = span->bits, always = span->is_output ? 0 : bits, earlier = is_later ? bits : 0;
    const u32 size = span->size, width = span->width;
    for (u32 at = 0; at < size; ++at)
      held[at] = always | (held[at] & earlier) | ((now[at] ^ others[at]) & bits);
    for (u32 start = 0; width != 0 && start < size; start += width) {
      u8 any = 0;
      for (u32 at = start; at < start + width; ++at) any |= held[at];
      if (any != 0) __builtin_memset(held + start, 0xFF, width);
    }
    for (u32 at = 0; at < size; ++at) own[at] = now[at] & held[at];
  }
  __builtin_memcpy(m + plan->frames, m + SCRATCH, plan->frame_bytes);
  __builtin_memset(m + SCRATCH, 0, plan->frame_bytes);  // No other task may reach its loans.
}

static void put_back(u8* m, u8* k, const task_plan* plan, int keeps_outputs) {
  EACH_SPAN(plan) {
    u8* restrict now = m + span->at;
    if (keeps_outputs && span->is_output) {
      if (SLICES_MARK) mark(k, span->at, span->size);
      continue;
    }
    const u8 *others = m + plan->others + first, bits = span->bits;
    for (u32 at = 0, size = span->size; at < size; ++at) now[at] = BLEND(bits, others[at], now[at]);
  }
}

// These go around each scan.
INLINE void begin_turns(u8* m, u8* k) {
  RUN_FLAGS &= ~(RAN_SLICE | OVERRAN);
  // A run that went on after Logix's prescan would turn its coils on again.
  if (PRESCANNED_AT != 0 && m[PRESCANNED_AT] == 0) RUN_FLAGS &= ~MID_RUN;
  if (SLICES_MARK) k[0] = 1;
}
INLINE void end_turns(u8* m) {
  RUN_FLAGS = (RUN_FLAGS & ~(MID_RUN | MID_FIRST_RUN | WIND_DOWN)) | GOES_ON;
  SHARED_WORK = GOES_ON = IS_LATE = 0;
}

// Standbys wait for a scan's usual time before they take its primary for dead. So a task whose runs
// have needed several slices takes only as much as ends its longest in time.
static i64 work_for(const u8* m, const task_plan* plan, const task_record* run) {
  if (!plan->shares_work) return plan->work;
  i64 work = plan->work - SHARED_WORK;
  const i64 rest = run->most_done - run->done;
  if (run->most_done > plan->work && rest > 0 && run->slices < plan->spread)
    work = MIN(i64, work, rest / (plan->spread - run->slices) + 1);
  return MAX(i64, work, plan->work / 8);
}

static APART u64 take_turn(ENVIRONMENT, const task_plan* plan, int is_due) {
  task_record* const run = (task_record*)(m + plan->record);
  if (SLICES_MARK) k[plan->record / LINE] = 1;
  if (!(RUN_FLAGS & MID_RUN)) run->slices = 0;
  const int is_later = run->slices != 0;
  run->overran = is_due && is_later && plan->trigger != CONTINUOUS;
  if (run->overran) RUN_FLAGS |= OVERRAN;
  if (plan->trigger != CONTINUOUS) run->is_owed |= is_due;
  if (!is_later) {
    if (!is_due && !run->is_owed) return 0;
    const int waits = (RUN_FLAGS & WIND_DOWN) && plan->trigger != BY_EVENT && run->slices_of_last_run > 1;
    if (waits || !is_due) RUN_FLAGS |= RAN_SLICE;
    if (waits) return 0;
    run->is_owed = 0;
    run->done = run->hurried = 0;
  }
  REQUIRE(run->slices - run->hurried < plan->most_slices, FAULT_STEPS, plan->site);
  EACH_SPAN(plan) __builtin_memcpy(m + plan->others + first, m + span->at, span->size);
  if (is_later) enter_run(m, plan);
  if (IS_HELD) {
    AT(i32, HOLDS_AT) = 0;
    if (SLICES_MARK) mark(k, HOLDS_AT, 4);
  }
  // Outputs that are late already wait for no long run. It pauses at the first place where it can.
  const int hurries = IS_LATE && (is_later || run->slices_of_last_run > 1);
  run->hurried += hurries;
  const i64 work = hurries ? 0 : work_for(m, plan, run);
  slice_context own = {{STEP_BUDGET, c->now, c->services}, work, is_later, is_later};
  const u64 stack = AT(u64, STACK_COUNT);
  const u64 outcome = plan->code(&own.base, m, k);
  AT(u64, STACK_COUNT) = stack;
  if (plan->shares_work) SHARED_WORK += work - own.work;
  run->done += work - own.work;
  ++run->slices;
  if (outcome == PAUSED) {
    REQUIRE(!IS_HELD, FAULT_STEPS, plan->site);
    leave_run(m, plan, is_later);
    put_back(m, k, plan, 0);
    if (SLICES_MARK) mark(k, plan->own, plan->frames + plan->frame_bytes - plan->own);
    RUN_FLAGS |= RAN_SLICE;
    GOES_ON |= run->slices_of_last_run == 0 ? MID_RUN | MID_FIRST_RUN : MID_RUN;
    return 0;
  }
  run->slices_of_last_run = run->slices;
  if (is_later) run->most_done = MAX(i64, run->most_done, run->done);
  run->slices = 0;
  if (is_later) {
    put_back(m, k, plan, 1);
    RUN_FLAGS |= RAN_SLICE;
  }
  // No deploy may come between an event and its run.
  if (run->is_owed && plan->trigger == BY_EVENT) GOES_ON |= MID_RUN;
  return outcome;
}
